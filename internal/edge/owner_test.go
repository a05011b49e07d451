package edge_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestPendingSummariesStartOnlyWithACredentialOfTheirCluster(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.sleepUntil(14)
		f.setAllSilent(true)
		f.sleepUntil(34)
		f.stopEdge()

		authority, err := pki.NewAuthority()
		testkit.RequireNoError(t, err)
		foreign := f.config
		foreign.Credential.Token, foreign.Credential.Authority = "other", string(authority.Certificate)
		if err := edge.Run(t.Context(), foreign, meter.New(1514)); err == nil || !strings.Contains(err.Error(), "2 undelivered summaries") {
			t.Errorf("a credential of another cluster gives %v, expected a refusal that counts the summaries", err)
		}

		// A rotation coincides with the first step of replacing the authority.
		f.config.Credential.Token = "rotated"
		f.config.Credential.Authority += string(authority.Certificate)
		f.setAllSilent(false)
		f.startEdge()
		f.sleepUntil(64)
		for epoch := range 2 {
			if header := f.findHeader(1 + traffic.Epoch(epoch)); header.Missing != covered {
				t.Errorf("epoch %d has the reason %q, expected the summary from before the refusal", 1+epoch, header.Missing)
			}
		}
	})
}

func (f *fixture) setHashSecret(secret uint64) {
	f.change(func() {
		f.configuration = &ingestpb.Configuration{Schemas: []*ingestpb.Schema{{Sketch: string(traffic.SketchKeyed), Dimensions: []uint32{uint32(traffic.DstPort)}, HashSecret: secret}}}
	})
}

func TestPendingSummariesWithoutAnOwnerGoOnlyToTheirCluster(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setHashSecret(1)
		f.sleepUntil(14)
		f.setAllSilent(true)
		f.sleepUntil(34)
		f.stopEdge()
		testkit.RequireNoError(t, os.WriteFile(filepath.Join(f.config.DataDirectory, "owner"), []byte("damaged"), 0o600))

		f.setHashSecret(2)
		f.setAllSilent(false)
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			err := edge.Run(ctx, f.config, meter.New(1514))
			if cancel(); err == nil || !strings.Contains(err.Error(), "2 undelivered summaries") || f.findHeader(1).Missing != traffic.ReasonNoSummary {
				t.Errorf("another cluster gives %v and has %+v, expected a refusal and no summary", err, f.findHeader(1))
			}
		}

		f.setHashSecret(1)
		f.startEdge()
		f.sleepUntil(64)
		f.expectReasons(traffic.ReasonStartedMidEpoch, covered, covered)
	})
}

func TestReceiptsShowTheClusterOfADirectoryWithoutOwnerAndConfiguration(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setHashSecret(1)
		f.sleepUntil(14)
		f.setAllSilent(true)
		f.sleepUntil(34)
		f.stopEdge()
		for _, name := range []string{"owner", "configuration"} {
			testkit.RequireNoError(t, os.Remove(filepath.Join(f.config.DataDirectory, name)))
		}

		authority, err := pki.NewAuthority()
		testkit.RequireNoError(t, err)
		foreign := f.config
		foreign.Credential.Token, foreign.Credential.Authority = "other", string(authority.Certificate)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := edge.Run(ctx, foreign, meter.New(1514)); err == nil || !strings.Contains(err.Error(), "2 undelivered summaries") {
			t.Errorf("a credential of another cluster gives %v, expected a refusal that counts the summaries", err)
		}

		f.config.Credential.Token = "rotated"
		f.setAllSilent(false)
		f.startEdge()
		f.sleepUntil(64)
		f.expectReasons(traffic.ReasonStartedMidEpoch, covered, covered)
	})
}

// This test shows an open bug, and fails once such a directory refuses another cluster's credential.
func TestKnownBugDirectoryWithoutOwnerThatWasNeverAnsweredTakesAnyCredential(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stopEdge()
		f.setAllSilent(true)
		f.config.DataDirectory = t.TempDir()
		f.startEdge()
		f.sleepUntil(34)
		f.stopEdge()
		testkit.RequireNoError(t, os.Remove(filepath.Join(f.config.DataDirectory, "owner")))

		authority, err := pki.NewAuthority()
		testkit.RequireNoError(t, err)
		f.config.Credential.Token, f.config.Credential.Authority = "other", string(authority.Certificate)
		f.startEdge() // The fixture reports an error of Run.
		f.sleepUntil(44)
	})
}
