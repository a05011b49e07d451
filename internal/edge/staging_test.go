package edge_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// An earlier process has joined during a hang of the disk, which then works, or refuses the first write.
func TestStagedIdentityEnrollsItsHostOnce(t *testing.T) {
	for _, isWritable := range []bool{true, false} {
		runHost(t, func(t *testing.T, h *joiningHost) {
			h.config.DataDirectory, h.config.RuntimeDirectory = t.TempDir(), t.TempDir()
			client := join.Client{
				Directory: h.config.DataDirectory, RuntimeDirectory: h.config.RuntimeDirectory, TokenFile: h.join.TokenFile, Dial: h.config.Dial, Logger: h.config.Logger,
			}
			staged, err := client.Stage()
			testkit.RequireNoError(t, err)
			_, _, err = staged.Begin("", h.firstEpoch)
			testkit.RequireNoError(t, err)
			expected, err := staged.Join(t.Context())
			testkit.RequireNoError(t, err)
			if !isWritable {
				testkit.RequireNoError(t, os.MkdirAll(filepath.Join(client.Directory, "probe", "obstacle"), 0o700))
			}
			h.start()
			h.sleepUntil(25)
			testkit.RequireNoError(t, h.stop(false))
			h.expectRoster(1)
			if stored, err := client.LoadCredential(); err != nil || stored.Token != expected.Token || client.HasStaged() || h.findHeader(1).Missing != covered {
				t.Errorf("the data directory has %+v and %v, and epoch 1 the reason %q; expected the staged credential and a summary", stored, err, h.findHeader(1).Missing)
			}
		})
	}
}
