package testkit

import (
	"fmt"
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

// IsSlowTier reports whether SKETCHMON_SLOW_TESTS is 1, which adds the tests that wait for many real epochs.
// The flag -short overrides it. It must be called after flag.Parse.
func IsSlowTier() bool { return os.Getenv("SKETCHMON_SLOW_TESTS") == "1" && !testing.Short() }

// SkipUnlessSlowTier skips t, which is slow for the given reason, unless IsSlowTier.
func SkipUnlessSlowTier(t testing.TB, reason string) {
	t.Helper()
	if !IsSlowTier() {
		t.Skipf("%s; set SKETCHMON_SLOW_TESTS=1 to run it", reason)
	}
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

// BuildExecutable builds the sketchmon command at path. environment lists further NAME=VALUE pairs for the compiler.
func BuildExecutable(path string, environment ...string) error {
	compiler := exec.Command("go", "build", "-o", path, "github.com/rivermark/sketchmon/cmd/sketchmon")
	compiler.Env = append(os.Environ(), environment...)
	if output, err := compiler.CombinedOutput(); err != nil {
		return fmt.Errorf("build sketchmon: %w: %s", err, output)
	}
	return nil
}
