package edge_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/wait"
)

// A pipe without a writer stands for a file on a disk that hangs. The test takes real time, since a system call stops the virtual clock.
func TestEdgeStartsAndStopsWhileItsDiskHangs(t *testing.T) {
	for _, fileName := range []string{"lock", "configuration", "plans", "clock", "owner", "retained-1", "rows/plan-ingress"} {
		t.Run(fileName, func(t *testing.T) {
			t.Parallel()
			authority, err := pki.NewAuthority()
			testkit.RequireNoError(t, err)
			dials, ready := make(chan struct{}, 1), make(chan struct{})
			input := scheduledInput{meter.New(1514), sync.OnceFunc(func() { close(ready) })}
			config := edge.Config{
				Credential:    credential.Credential{EdgeID: 7, Token: "token", Coordinators: []string{"a:1"}, Authority: string(authority.Certificate)},
				DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
				Dial: func(context.Context, string) (net.Conn, error) {
					wait.SendSignal(dials)
					return nil, errors.New("unreachable")
				},
			}
			path := filepath.Join(config.DataDirectory, fileName)
			testkit.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), syscall.Mkfifo(path, 0o600)))
			ctx, cancel := context.WithCancel(t.Context())
			running := wait.StartCall(func() (struct{}, error) { return struct{}{}, edge.Run(ctx, config, input) })
			const timeout = time.Minute
			if wait.RunWithin(timeout, func() error { <-dials; <-ready; return nil }) != nil {
				t.Error("the edge has not dialed and counted")
			}
			cancel()
			if _, err := running.WaitFor(timeout); err != nil {
				t.Errorf("Run() = %v, expected nil", err)
			}

			// The disk responds again, and the edge's last operations release the directory.
			pipe, err := os.OpenFile(path, os.O_RDWR, 0)
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, errors.Join(os.Remove(path), pipe.Close()))
			testkit.WaitUntil(t, func() error { return edge.Run(ctx, config, meter.New(1514)) })
		})
	}
}

type scheduledInput struct {
	*meter.Meter
	onSchedule func()
}

func (i scheduledInput) Schedule(settings meter.Settings) {
	i.Meter.Schedule(settings)
	i.onSchedule()
}

// This test shows an open bug, and fails once a host without a credential dials while its request cannot be read.
func TestKnownBugFirstJoinWaitsForADiskThatHangs(t *testing.T) {
	t.Parallel()
	authority, err := pki.NewAuthority()
	testkit.RequireNoError(t, err)
	var hasDialed atomic.Bool
	config := edge.Config{
		DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Join: &edge.JoinConfig{TokenFile: filepath.Join(t.TempDir(), "token.yaml")},
		Dial: func(context.Context, string) (net.Conn, error) {
			hasDialed.Store(true)
			return nil, errors.New("unreachable")
		},
	}
	token, path := credential.JoinToken{Token: "join", Coordinators: []string{"a:1"}, Authority: string(authority.Certificate)}, filepath.Join(config.DataDirectory, "join.yaml")
	testkit.RequireNoError(t, errors.Join(token.Save(config.Join.TokenFile), syscall.Mkfifo(path, 0o600)))
	ctx, cancel := context.WithCancel(t.Context())
	running := wait.StartCall(func() (struct{}, error) { return struct{}{}, edge.Run(ctx, config, meter.New(1514)) })
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0) // It returns once the edge reads.
	testkit.RequireNoError(t, err)
	if time.Sleep(2 * edge.DiskTimeout); hasDialed.Load() {
		t.Error("the host dials while its read hangs, so the bug is gone: make this a regression test, and remove its known issue")
	}
	cancel()
	testkit.RequireNoError(t, errors.Join(os.Remove(path), pipe.Close()))
	_, _ = running.Wait(t.Context()) // An empty request is an error.
}
