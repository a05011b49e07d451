package rows

import (
	"context"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The clone sends its summaries after the rows of the first host are stored, and stops before it sends its own rows.
func TestConflictOutlastsItsSummaries(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startWorld(t, 3*time.Minute)
		clone := w.hosts[0].NewClone()
		clone.Config.Dial = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
		w.waitUntilEpoch(w.first + 1)
		clone.Start()
		w.waitUntilEpoch(w.first + 4)
		clone.Stop()
		w.waitUntilEpoch(w.first + 8)
		clone.Config.Dial = w.hosts[0].Config.Dial
		clone.Start()
		time.Sleep(4 * time.Second)
		clone.Stop()
		time.Sleep(5 * time.Minute)

		answer, err := w.Admin().QueryParameters(t.Context(), w.formatMinute("dimension=src_port"))
		testkit.RequireNoError(t, err)
		isConflict := func(gap query.Gap) bool {
			return gap.Edge == "a" && gap.Reason == traffic.ReasonIdentityConflict && gap.LostPackets > 0
		}
		if answer.Source != query.SourceRows || !answer.Partial || !slices.ContainsFunc(answer.Coverage.Degraded, isConflict) || len(answer.Coverage.Missing) > 0 {
			t.Errorf("the answer from %s has partial=%t and the coverage %+v, expected that edge a is degraded", answer.Source, answer.Partial, answer.Coverage)
		}
	})
}

func TestRangeWithPastEndIsCountedUpToThatOrPartial(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startWorld(t, time.Minute)
		// The rows end at w.first + 18, and the range two epochs later.
		w.waitUntilEpoch(w.first + 22)
		end := (w.first + 20).Start()
		for _, further := range []string{"dimension=src_port", "dimension=src_port&source=rows"} {
			parameters := w.formatRange(further, w.first+20)
			answer, err := w.Admin().QueryParameters(t.Context(), parameters)
			testkit.RequireNoError(t, err)
			if !answer.Partial || !answer.End.Equal(end) || answer.Coverage.CoveredEdgeEpochCount != 36 {
				t.Errorf("%s has partial=%t, the end %s and %d edge-epochs, expected a partial answer with 36 up to %s",
					further, answer.Partial, answer.End, answer.Coverage.CoveredEdgeEpochCount, end)
			}
			parameters.Set("key", "123")
			series, err := w.Admin().Series(t.Context(), parameters)
			testkit.RequireNoError(t, err)
			if !series.Partial || len(series.Points) != 20 {
				t.Errorf("the series of %s has partial=%t and %d points, expected a partial one with 20", further, series.Partial, len(series.Points))
			}
		}
		if coverage := w.exportFiles(t.TempDir(), w.formatRange("", w.first+20)); !coverage.Partial || len(coverage.Gaps) != 2 {
			t.Errorf("the coverage of the export is %+v, expected a gap for each edge", coverage)
		}
	})
}

// A job that runs on the minute exports the minute that has just ended.
func TestExportUpToTheNewestEpochIsPartial(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startWorld(t, time.Minute)
		w.waitUntilEpoch(w.first + 23)
		w.hosts[0].Stop() // The newest epoch then becomes the default only at its deadline.
		for _, delay := range []time.Duration{time.Second, 5 * time.Second} {
			time.Sleep(time.Until((w.first + 24).Start().Add(delay)))
			end := (w.first + 24).Start()
			if coverage := w.exportFiles(t.TempDir(), w.formatRange("", w.first+24)); !coverage.Partial || !coverage.End.Equal(end) {
				t.Errorf("the coverage of the export after %s is %+v, expected a partial one up to %s", delay, coverage, end)
			}
		}
	})
}

// Most edges have no rows, as those of an earlier release do.
func TestPullReplacesRowsThatCoverLess(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startWorld(t, 3*time.Minute)
		for _, name := range []string{"c", "d", "e", "f"} {
			h := w.NewHost(name)
			testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "ams"}))
			h.Start()
			w.hosts = append(w.hosts, h)
		}
		for epoch := traffic.EpochAt(time.Now()); epoch <= w.first+26; epoch++ {
			w.waitUntilEpoch(epoch)
			for _, h := range w.hosts[2:] {
				testkit.RequireNoError(t, os.RemoveAll(filepath.Join(h.Config.DataDirectory, "rows")))
			}
		}
		parameters := url.Values{"dimension": {"src_port"}, "key": {"123"}, "start": {"4m"}}
		answer, err := w.Admin().QueryParameters(t.Context(), parameters)
		testkit.RequireNoError(t, err)
		if answer.Source != query.SourcePull || !answer.Partial || len(answer.Coverage.Missing) > 0 {
			t.Errorf("the answer from %s has partial=%t and lacks %+v, expected a partial pull of every edge", answer.Source, answer.Partial, answer.Coverage.Missing)
		}
		series, err := w.Admin().Series(t.Context(), parameters)
		testkit.RequireNoError(t, err)
		if series.Source != query.SourcePull || !series.Partial {
			t.Errorf("the series from %s has partial=%t, expected a partial pull", series.Source, series.Partial)
		}
	})
}

func TestExportOfDroppedCustomerIsPartial(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startWorld(t, 0)
		w.waitUntilEpoch(w.first)
		_, err := w.Admin().ChangeCustomers(t.Context(), []byte("prefix,customer\n192.0.2.2/32,bolt\n"), api.CustomerMapOptions{IsConfirmed: true})
		testkit.RequireNoError(t, err)
		w.waitUntilEpoch(w.first + 9)
		for name, expected := range map[string][]string{customerName: {customerName}, "bolt": nil} {
			coverage := w.exportFiles(t.TempDir(), w.formatMinute("customer="+url.QueryEscape(name)))
			if coverage.Partial != (expected != nil) || !slices.Equal(coverage.UnmappedCustomers, expected) {
				t.Errorf("the coverage of customer %q is %+v, expected the unmapped customers %q", name, coverage, expected)
			}
		}
	})
}

func TestTotalHasOnlyTheSelectedInterfaces(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startWorld(t, 0)
		h := w.NewHost("c")
		h.ListFlows = func(traffic.Epoch, traffic.Direction) []testcluster.Flow {
			flows := []testcluster.Flow{ipv6Flow, ipv6Flow, ipv6Flow}
			flows[0].Interface, flows[1].Interface, flows[2].Interface, flows[2].SrcPort = "eth0", "eth1", "eth1", 53
			return flows
		}
		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "ams"}))
		h.Start()
		w.waitUntilEpoch(w.first + 9)
		for measure, expected := range map[string]uint64{"packets": 12 * ipv6Flow.Packets, "bytes": 12 * ipv6Flow.Bytes} {
			answer, err := w.Admin().QueryParameters(t.Context(), w.formatMinute("source=rows&edge=c&interface=eth1&dimension=dst_addr&src_port=53&measure="+measure))
			testkit.RequireNoError(t, err)
			if answer.Total != float64(expected) {
				t.Errorf("the total of eth1 is %g %s, expected %d", answer.Total, measure, expected)
			}
		}
	})
}

func TestExportNamesAnUnreachableShard(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startWorld(t, 0)
		w.waitUntilEpoch(w.first + 9)
		w.StopShard(1)
		if err := w.Admin().ExportSamples(t.Context(), w.formatMinute(""), io.Discard); err == nil || !strings.Contains(err.Error(), `edge "b"`) {
			t.Errorf("the error is %v, expected one that names edge b", err)
		}
		if coverage := w.exportFiles(t.TempDir(), w.formatMinute("region=ams")); coverage.Partial {
			t.Errorf("the coverage of the other shard's region is %+v, expected a complete one", coverage)
		}
	})
}

func TestExportOfRegionsIsPartialWhileAHostCanJoinAnUnreachableShard(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startWorld(t, 0)
		// Shard 1 then has the fewest edges, and gets the token's region.
		testkit.RequireNoError(t, w.NewHost("c").Enroll(api.NewEdge{Region: "lon", Shard: new(0)}))
		testkit.RequireNoError(t, w.CreateJoinToken("burst", "burst", time.Hour))
		w.waitUntilEpoch(w.first + 9)
		w.StopShard(1)
		if coverage := w.exportFiles(t.TempDir(), w.formatMinute("region=ams,burst")); !coverage.Partial || !coverage.IsRosterUnconfirmed {
			t.Errorf("the coverage is %+v, expected an unconfirmed roster", coverage)
		}
	})
}
