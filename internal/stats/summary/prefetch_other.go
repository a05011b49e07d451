//go:build !amd64 || purego

package summary

import "unsafe"

func prefetchBytes(unsafe.Pointer, uintptr) {}
