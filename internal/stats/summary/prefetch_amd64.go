//go:build !purego

package summary

import "unsafe"

// prefetchBytes starts to load size bytes from start. It never faults.
//
//go:noescape
func prefetchBytes(start unsafe.Pointer, size uintptr)
