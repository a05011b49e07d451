package edge

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestLeaveBeforeTheFirstJoinForgetsOnlyAStartThatItReports(t *testing.T) {
	for _, hasRequest := range []bool{false, true} {
		// Without its token file, the leave stores the request's end and sends nothing.
		config := Config{DataDirectory: t.TempDir(), Join: &JoinConfig{TokenFile: filepath.Join(t.TempDir(), "absent")}, Logger: slog.New(slog.DiscardHandler)}
		config.applyDefaults()
		client := config.newJoinClient()
		client.RecordFailedStart(7)
		if hasRequest {
			_, _, err := client.Begin("host", 7)
			testkit.RequireNoError(t, err)
		}
		_ = Leave(context.Background(), config)
		if actual := client.HasFailedStart(); actual == hasRequest {
			t.Errorf("with hasRequest %t, HasFailedStart() = %t after the leave", hasRequest, actual)
		}
	}
}
