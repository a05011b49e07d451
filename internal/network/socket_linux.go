package network

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func selectBBR(socket uintptr) {
	_ = syscall.SetsockoptString(int(socket), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "bbr") // See preferBBR.
}

func limitUnsentBytes(socket uintptr) {
	_ = syscall.SetsockoptInt(int(socket), syscall.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // Without it, the queue is only longer.
}

// acceptIPv4 makes an IPv6 socket dual-stack.
func acceptIPv4(socket uintptr) error {
	return syscall.SetsockoptInt(int(socket), syscall.IPPROTO_IPV6, syscall.IPV6_V6ONLY, 0)
}
