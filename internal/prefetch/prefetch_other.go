//go:build !amd64

package prefetch

import "unsafe"

func prefetchElements(unsafe.Pointer, uintptr, []uint32, uint32) {}

func prefetchBytes(*byte) {}
