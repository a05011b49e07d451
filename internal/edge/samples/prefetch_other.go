//go:build !amd64 || purego

package samples

func prefetchBlock(*[blockWords]uint64) {}
