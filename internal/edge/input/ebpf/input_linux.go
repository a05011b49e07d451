package ebpf

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Input owns the Capture of each configured direction, and is the meter.Input of the first.
type Input struct {
	*Capture
	// captures starts with Capture.
	captures []*Capture
}

// environment is what the Captures of an Input share.
type environment struct {
	config Config
	now    func() time.Time
	sleep  func(time.Duration)
	logger *slog.Logger
	// socket selects the network namespace in which the interfaces are looked up.
	socket    int
	netDev    netDevFile
	linkCache linkCache
	// linkQueries is for rtnetlink, and policyQueries for IPsec.
	linkQueries, policyQueries querySocket
	// pins is nil without Config.PinDirectory.
	pins          *pinDirectory
	attachedGauge prometheus.Gauge
}

// Open attaches a program to each interface, or takes over those in config.PinDirectory.
// Its error may wrap ErrPrivilege, ErrKernelFeature or ErrInterface.
func Open(config Config, logger *slog.Logger, registerer prometheus.Registerer) (*Input, error) {
	return openWithClock(config, logger, registerer, time.Now)
}

// openWithClock requires a clock that differs from the system's by whole seconds.
func openWithClock(config Config, logger *slog.Logger, registerer prometheus.Registerer, now func() time.Time) (_ *Input, err error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	shared := &environment{config: config, now: now, sleep: time.Sleep, logger: logger}
	shared.linkQueries.protocol, shared.policyQueries.protocol = unix.NETLINK_ROUTE, unix.NETLINK_XFRM
	if shared.socket, err = unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return nil, fmt.Errorf("open socket for interface queries: %w", err)
	}
	in := new(Input)
	for _, direction := range cmp.Or(config.Direction, traffic.IngressOnly).List() {
		in.captures = append(in.captures, &Capture{environment: shared, direction: direction})
	}
	in.Capture = in.captures[0]
	if err := in.openCaptures(); err != nil {
		in.Close()
		return nil, err
	}
	shared.attachedGauge = promauto.With(registerer).NewGauge(prometheus.GaugeOpts{
		Name: "sketchmon_ebpf_attached", Help: "1 while the eBPF program is attached to all of its interfaces, and any XDP drop map is usable.",
	})
	shared.attachedGauge.Set(1)
	return in, nil
}

// openCaptures leaves no pin of a handover, whatever its result, so that no handover is used twice.
func (in *Input) openCaptures() (err error) {
	if in.config.PinDirectory != "" {
		if in.pins, err = openPinDirectory(in.config.PinDirectory); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, in.pins.clear()) }()
	}
	for _, c := range in.captures {
		if err := c.open(); err != nil {
			return err
		}
	}
	if !in.hasDropMapPath() {
		return in.pinDropMaps() // This removes those of an earlier configuration.
	}
	return nil
}

// SelectDirection implements meter.Duplex.
func (in *Input) SelectDirection(direction traffic.Direction) meter.Input {
	for _, c := range in.captures {
		if c.direction == direction {
			return c
		}
	}
	return nil
}

// Resume implements meter.Resumable. A direction that alone was not handed over has no
// settings for the open epoch, which is therefore Missing in that direction.
func (in *Input) Resume(selectSettings func(traffic.Epoch, traffic.Direction) meter.Settings) (first traffic.Epoch, isResumed bool) {
	for _, c := range in.captures {
		if epoch, hasEpoch := c.resume(selectSettings); hasEpoch {
			first = epoch
			isResumed = true
		}
	}
	return first, isResumed
}

// Suspend implements meter.Resumable.
func (in *Input) Suspend(first traffic.Epoch, missing traffic.Reason) {
	for _, c := range in.captures {
		c.suspend(first, missing)
	}
}

// Close implements meter.Input, for every direction.
func (in *Input) Close() (err error) {
	for _, c := range in.captures {
		err = errors.Join(err, c.Close())
	}
	if in.pins != nil {
		err = errors.Join(err, in.pins.close())
	}
	in.linkCache.close()
	in.linkQueries.close()
	in.policyQueries.close()
	return errors.Join(err, in.netDev.close(), unix.Close(in.socket))
}
