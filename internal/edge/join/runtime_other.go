//go:build !linux

package join

// FindRuntimeDirectory returns none. Without a boot ID, no process can use the start that another has recorded.
func FindRuntimeDirectory(string) (string, error) { return "", nil }
