package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestStartWithAnUnreadableFileIsRecordedWithoutAnyFlag(t *testing.T) {
	path := filepath.Join(t.TempDir(), "edge.yaml")
	testkit.RequireNoError(t, os.WriteFile(path, []byte("data_directory: [\n"), 0o600))
	var refused Config
	if LoadConfig(path, &refused) == nil {
		t.Fatal("the file is accepted")
	}
	ReportFailedStart(t.Context(), refused, slog.New(slog.DiscardHandler))

	testkit.RequireNoError(t, os.WriteFile(path, []byte("data_directory: data\njoin: {token_file: token}\n"), 0o600))
	var repaired Config
	testkit.RequireNoError(t, LoadConfig(path, &repaired))
	host, _ := repaired.newHostConfig(nil)
	t.Cleanup(func() { _ = os.RemoveAll(host.RuntimeDirectory) })
	if _, err := os.Stat(filepath.Join(host.RuntimeDirectory, "start.yaml")); err != nil || host.RuntimeDirectory == "" {
		t.Errorf("the runtime directory %q of the next start has no record of the failed one: %v", host.RuntimeDirectory, err)
	}
}
