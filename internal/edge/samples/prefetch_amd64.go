//go:build !purego

package samples

// prefetchBlock starts to load block into the cache.
//
//go:noescape
func prefetchBlock(block *[blockWords]uint64)
