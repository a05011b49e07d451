package network

import (
	"context"
	"errors"
	"net"
	"syscall"
)

// ListenTCP listens without TCP keepalives, so its server must end idle connections by pings or timeouts.
func ListenTCP(address string) (net.Listener, error) {
	return listenDualStack("tcp", address, (*net.ListenConfig).Listen)
}

// ListenUDP is net.ListenPacket for the network udp.
func ListenUDP(address string) (net.PacketConn, error) {
	return listenDualStack("udp", address, (*net.ListenConfig).ListenPacket)
}

// listenDualStack opens a wildcard address, such as ":7700", for IPv4 and IPv6. Package net does so only if it can bind
// 127.0.0.1, and otherwise selects IPv4, which no client of an IPv6-only host reaches.
func listenDualStack[Socket any](
	protocol, address string, listen func(*net.ListenConfig, context.Context, string, string) (Socket, error),
) (Socket, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: preferBBR}
	if host, port, err := net.SplitHostPort(address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		dualStack := config
		dualStack.Control = func(network, address string, connection syscall.RawConn) error {
			var optionErr error
			err := connection.Control(func(socket uintptr) { optionErr = acceptIPv4(socket) })
			return errors.Join(err, optionErr, preferBBR(network, address, connection))
		}
		// A system without IPv6 fails here. The call below repeats any other error.
		if socket, err := listen(&dualStack, context.Background(), protocol+"6", net.JoinHostPort("::", port)); err == nil {
			return socket, nil
		}
	}
	return listen(&config, context.Background(), protocol, address)
}
