package summary

import "unsafe"

// maxPrefetchBytes of a stream are enough for the processor's own prefetcher to take over.
const maxPrefetchBytes = 1 << 10

// PrefetchTables starts to load what AppendColumns will read of following, the tables after the one that the caller
// decodes now. A table, its header and its stream are otherwise three cache misses in a row. See journal/decode-once.md.
func PrefetchTables(following []*Table) {
	if len(following) > 1 {
		prefetchBytes(unsafe.Pointer(following[1]), unsafe.Sizeof(Table{}))
	}
	if len(following) > 0 {
		next := following[0]
		prefetchBytes(unsafe.Pointer(next.Header), unsafe.Sizeof(Header{}))
		prefetchBytes(unsafe.Pointer(unsafe.SliceData(next.stream)), uintptr(min(len(next.stream), maxPrefetchBytes)))
	}
}

// Prefetch starts to load s, without its tables.
func (s *Summary) Prefetch() { prefetchBytes(unsafe.Pointer(s), unsafe.Sizeof(*s)) }

// PrefetchTable starts to load the table at index, if s has one.
func (s *Summary) PrefetchTable(index int) {
	if uint(index) < uint(len(s.Tables)) {
		prefetchBytes(unsafe.Pointer(&s.Tables[index]), unsafe.Sizeof(Table{}))
	}
}
