//go:build !amd64

package sketch

import "unsafe"

func prefetch(unsafe.Pointer, []uint32, uint32, uint8) {}
