package prefetch

import "unsafe"

//go:noescape
func prefetchElements(base unsafe.Pointer, size uintptr, indexes []uint32, mask uint32)

//go:noescape
func prefetchBytes(data *byte)
