// Package ebpf counts every packet of network interfaces in the kernel, and passes
// only the headers of sampled packets to user space. It requires Linux.
package ebpf

import (
	"errors"
	"fmt"
	"math/bits"
	"strings"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The errors of Open that an operator can correct.
var (
	ErrPrivilege     = errors.New("missing privilege (live capture requires CAP_BPF and CAP_NET_ADMIN, or root)")
	ErrKernelFeature = errors.New("missing kernel feature (live capture requires the TCX of Linux 6.6, and is tested from 6.12)")
	ErrInterface     = errors.New("unusable interface")
)

const (
	// defaultRingBytes holds 47,000 samples.
	defaultRingBytes = 4 << 20
	minRingBytes     = 256 << 10
	maxRingBytes     = 1 << 30
	// maxInterfaceCount bounds memory: each interface has its own ring and tables.
	maxInterfaceCount = 64
)

// Config describes a live capture.
type Config struct {
	// Interface is a comma-separated list of names. None may carry the packets of another.
	Interface string `yaml:"interface"`
	// HasDistinctInterfaces declares that no listed interface carries the packets of a listed tunnel, which the
	// edge cannot verify. Without it, a tunnel is refused beside any other interface.
	HasDistinctInterfaces bool `yaml:"distinct_interfaces,omitempty"`
	// Direction is ingress if empty.
	Direction traffic.DirectionSet `yaml:"direction,omitempty"`
	// XDPDropMap is the pin of a program array that the operator's XDP program tail-calls to drop a packet, which
	// then counts like any other. It has no default, because that program must cooperate. See journal/xdp-drops.md.
	XDPDropMap string `yaml:"xdp_drop_map,omitempty"`
	// RingBytes is the size of each interface's buffer between kernel and process, a power of two. Zero selects 4 MiB.
	RingBytes uint32 `yaml:"ring_bytes,omitempty"`
	// PinDirectory, on a BPF file system, keeps the programs attached between two processes
	// of one edge. If it is empty, they are detached when the process ends. XDPDropMap requires it.
	PinDirectory string `yaml:"pin_directory,omitempty"`
}

func (c Config) listInterfaces() []string {
	return strings.Fields(strings.ReplaceAll(c.Interface, ",", " "))
}

func (c Config) validate() error {
	if c.RingBytes != 0 && (bits.OnesCount32(c.RingBytes) != 1 || c.RingBytes < minRingBytes || c.RingBytes > maxRingBytes) {
		return fmt.Errorf("ring_bytes %d is not a power of two in [%d, %d]", c.RingBytes, minRingBytes, maxRingBytes)
	}
	if count := len(c.listInterfaces()); count == 0 || count > maxInterfaceCount {
		return fmt.Errorf("interface %q names %d interfaces, expected 1 to %d", c.Interface, count, maxInterfaceCount)
	}
	if c.XDPDropMap != "" && c.Direction == traffic.EgressOnly {
		return fmt.Errorf("xdp_drop_map is set with the direction %v, expected ingress or both", c.Direction)
	}
	if c.XDPDropMap != "" && c.PinDirectory == "" {
		return errors.New(`xdp_drop_map needs pin_directory, or a restart could stop counting the drops of a replaced map; ` +
			`set "pin_directory: /sys/fs/bpf/sketchmon" under capture (--pin-directory)`)
	}
	return nil
}
