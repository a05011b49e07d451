package network

import "syscall"

// preferBBR is a Control function of net.Dialer and net.ListenConfig, for connections that send one burst an epoch.
// Linux's default, CUBIC, repeats slow start after each idle period and slows down at each random loss, and BBR does
// neither. The socket keeps the default if BBR is absent or not permitted. See journal/wide-area-bursts.md.
func preferBBR(_, _ string, connection syscall.RawConn) error { return connection.Control(selectBBR) }
