//go:build !linux

package network

import "net"

// NewBatchedListener returns listener: only Linux polls connections in batches.
func NewBatchedListener(listener net.Listener) net.Listener { return listener }
