package testkit

import (
	"os"
	"os/exec"
	"testing"
)

// SkipUnlessRequired skips a test that lacks a program or a privilege. If SKETCHMON_REQUIRE_TOOLS is 1, it fails the test instead.
func SkipUnlessRequired(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("SKETCHMON_REQUIRE_TOOLS") == "1" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}

// FindProgram returns the path of the first of names that is installed. If none is, it calls SkipUnlessRequired.
func FindProgram(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	SkipUnlessRequired(t, "none of %v is installed", names)
	return ""
}
