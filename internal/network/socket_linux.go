package network

import "syscall"

func selectBBR(socket uintptr) {
	_ = syscall.SetsockoptString(int(socket), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "bbr") // See preferBBR.
}

// acceptIPv4 makes an IPv6 socket dual-stack.
func acceptIPv4(socket uintptr) error {
	return syscall.SetsockoptInt(int(socket), syscall.IPPROTO_IPV6, syscall.IPV6_V6ONLY, 0)
}
