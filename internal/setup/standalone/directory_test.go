package standalone

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestFirstRunOnAUsedPortCreatesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	path := t.TempDir()
	_, err = directory(path).prepareCoordinator(listener.Addr().(*net.TCPAddr).Port, "")
	if entries, _ := os.ReadDir(path); err == nil || !strings.Contains(err.Error(), "--port") || len(entries) > 0 {
		t.Errorf("the error is %v and the directory has %v, expected advice about --port and no file", err, entries)
	}
}
