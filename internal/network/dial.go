// Package network opens the sockets of coordinators and edges. See journal/connections.md.
package network

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"
)

const (
	// connectTimeout limits the TCP handshake with one IP address. It restarts SYN backoff, which would otherwise delay
	// recovery from a partition.
	connectTimeout = 3 * time.Second
	// fallbackDelay is how long a dial waits for one IP address of a host before it also tries the next, as in RFC 8305.
	fallbackDelay = 300 * time.Millisecond
)

var systemResolver = newResolver(func(ctx context.Context, host string) ([]net.IPAddr, error) {
	return net.DefaultResolver.LookupIPAddr(ctx, host)
})

// DialTCP connects to address without TCP keepalives, so the caller must detect a dead peer by pings or timeouts.
// The deadline of ctx need not cover a slow name lookup if the caller retries: the lookup continues for the next call.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1, Control: configureClient}
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || host == "" || parseErr == nil {
		return dialer.DialContext(ctx, "tcp", address)
	}
	addresses, err := systemResolver.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAny(ctx, addresses, func(ctx context.Context, ip net.IPAddr) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip.String(), port))
	})
}

// dialAny returns the first connection to any of addresses, or else the first error. addresses must not be empty.
func dialAny(
	ctx context.Context, addresses []net.IPAddr, dial func(context.Context, net.IPAddr) (net.Conn, error),
) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isReturned := make(chan struct{})
	defer close(isReturned)
	connections, errs := make(chan net.Conn), make(chan error, len(addresses))
	var firstErr error
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); startedCount++ {
		var fallback <-chan time.Time
		if startedCount < len(addresses) {
			fallback = time.After(fallbackDelay)
			address := addresses[startedCount]
			go func() {
				connection, err := dial(ctx, address)
				if err != nil {
					errs <- err
					return
				}
				select {
				case connections <- connection:
				case <-isReturned:
					_ = connection.Close() // Another address was faster.
				}
			}()
		}
		select {
		case <-fallback:
		case connection := <-connections:
			return connection, nil
		case err := <-errs:
			firstErr, failedCount = cmp.Or(firstErr, err), failedCount+1
		}
	}
	return nil, firstErr
}
