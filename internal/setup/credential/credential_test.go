package credential_test

import (
	"path/filepath"
	"testing"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestFileWithAFirstEpochHasOnlyTheKeysOfThePreviousRelease(t *testing.T) {
	for _, firstEpoch := range []traffic.Epoch{0, 179938512} {
		path := filepath.Join(t.TempDir(), "credential.yaml")
		saved := credential.Credential{Edge: "123", EdgeID: 7, Region: "fra", Token: "true", Coordinators: []string{"a:1"}, Authority: "a\nb\n", FirstEpoch: firstEpoch}
		testkit.RequireNoError(t, saved.Save(path))
		var previous struct {
			Edge, Region, Token, Authority string
			EdgeID                         int `yaml:"edge_id"`
			Coordinators                   []string
		}
		testkit.RequireNoError(t, configfile.Load(path, &previous))
		loaded, err := credential.Load(path)
		testkit.RequireNoError(t, err)
		if loaded.FirstEpoch != firstEpoch || loaded.Edge != saved.Edge || loaded.Token != saved.Token || loaded.Authority != saved.Authority {
			t.Errorf("the loaded credential is %+v, expected %+v", loaded, saved)
		}
	}
}
