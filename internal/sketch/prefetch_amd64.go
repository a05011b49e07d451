package sketch

import "unsafe"

// prefetch starts to load the cache line at base + (offsets[i] & mask) << shift for
// every i, without waiting for any.
//
//go:noescape
func prefetch(base unsafe.Pointer, offsets []uint32, mask uint32, shift uint8)
