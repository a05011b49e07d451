package network

import (
	"errors"
	"syscall"
)

// preferBBR is a Control function of net.Dialer and net.ListenConfig, for connections that send one burst an epoch.
// Linux's default, CUBIC, repeats slow start after each idle period and slows down at each random loss, and BBR does
// neither. The socket keeps the default if BBR is absent or not permitted. See journal/wide-area-bursts.md.
func preferBBR(_, _ string, connection syscall.RawConn) error { return connection.Control(selectBBR) }

// maxUnsentBytes limits what a client's socket queues besides the bytes in flight. The process's own queues have
// priorities, so a live summary then passes sample rows on a slow uplink.
const maxUnsentBytes = 16 << 10

// configureClient is preferBBR, and also applies maxUnsentBytes.
func configureClient(network, address string, connection syscall.RawConn) error {
	return errors.Join(preferBBR(network, address, connection), connection.Control(limitUnsentBytes))
}
