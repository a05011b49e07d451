package edge_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// A pipe stands for a file on a disk that hangs: the stored configuration, or the request of a join.
func TestKnownBugStartWaitsForADiskThatHangs(t *testing.T) {
	for _, fileName := range []string{"configuration", "join.yaml"} {
		t.Run(fileName, func(t *testing.T) {
			t.Parallel()
			authority, err := pki.NewAuthority()
			testkit.RequireNoError(t, err)
			var hasDialed atomic.Bool
			config := edge.Config{
				Credential:    credential.Credential{EdgeID: 7, Token: "token", Coordinators: []string{"a:1"}, Authority: string(authority.Certificate)},
				DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
				Dial: func(context.Context, string) (net.Conn, error) {
					hasDialed.Store(true)
					return nil, errors.New("unreachable")
				},
			}
			if fileName == "join.yaml" {
				config.Join = &edge.JoinConfig{TokenFile: filepath.Join(t.TempDir(), "token.yaml")}
				token := credential.JoinToken{Token: "join", Coordinators: config.Credential.Coordinators, Authority: config.Credential.Authority}
				testkit.RequireNoError(t, token.Save(config.Join.TokenFile))
			}
			path := filepath.Join(config.DataDirectory, fileName)
			testkit.RequireNoError(t, syscall.Mkfifo(path, 0o600))
			ctx, cancel := context.WithCancel(t.Context())
			result := make(chan error)
			go func() { result <- edge.Run(ctx, config, meter.New(1514)) }()
			pipe, err := os.OpenFile(path, os.O_WRONLY, 0) // It returns once the edge reads.
			testkit.RequireNoError(t, err)
			time.Sleep(2 * time.Second) // That exceeds the spool's timeout. A longer wait cannot change the result.
			if hasDialed.Load() {
				t.Error("the edge dials while its read hangs, so the bug is gone: make this a regression test")
			}
			cancel()
			testkit.RequireNoError(t, errors.Join(os.Remove(path), pipe.Close()))
			// An empty request is an error, and an empty configuration is not.
			if err := <-result; config.Join == nil {
				testkit.RequireNoError(t, err)
			}
		})
	}
}
