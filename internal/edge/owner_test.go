package edge_test

import (
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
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
