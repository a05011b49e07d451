// Package prefetch starts cache misses without waiting for them. A load would do
// neither: it blocks the reorder buffer until its data arrives. The functions do
// nothing on architectures other than amd64.
package prefetch

import "unsafe"

// Elements prefetches elements[index & mask] for each of indexes. An index that is out
// of range is harmless.
func Elements[T any](elements []T, indexes []uint32, mask uint32) {
	prefetchElements(unsafe.Pointer(unsafe.SliceData(elements)), unsafe.Sizeof(elements[0]), indexes, mask)
}

// Bytes prefetches the first 64 bytes of data, which may be shorter.
func Bytes(data []byte) { prefetchBytes(unsafe.SliceData(data)) }
