package standalone

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/setup/provision"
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

func TestDirectoryWithoutItsKeyIsRefusedWithARemedy(t *testing.T) {
	path := t.TempDir()
	node, err := provision.ParseNode(localName + "=127.0.0.1:7700")
	testkit.RequireNoError(t, err)
	_, err = provision.Create(provision.Options{Directory: filepath.Join(path, "cluster"), Shards: [][]provision.Node{{node}}})
	testkit.RequireNoError(t, err)
	config, err := directory(path).prepareCoordinator(0, "")
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.Remove(config.KeyFile))
	if _, err = directory(path).prepareCoordinator(0, ""); err == nil || !strings.Contains(err.Error(), "move "+path+" away") {
		t.Errorf("the error is %v, expected advice to move %s away", err, path)
	}
}
