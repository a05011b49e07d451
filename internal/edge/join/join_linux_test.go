package join

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// A host that may have an identity is not announced when its start fails.
func TestInaccessibleDirectoryGivesNoIdentity(t *testing.T) {
	client := Client{Directory: t.TempDir()}
	testkit.RequireNoError(t, os.Chmod(client.Directory, 0))
	defer func() { testkit.RequireNoError(t, os.Chmod(client.Directory, 0o700)) }()
	result := make(chan bool)
	go func() {
		runtime.LockOSThread()   // The thread ends with this goroutine.
		_ = unix.Setfsuid(65534) // Only root needs this, and it has no effect for others.
		result <- client.MayHaveIdentity()
	}()
	if <-result {
		t.Error("MayHaveIdentity is true for a directory with mode 0, expected false")
	}
}
