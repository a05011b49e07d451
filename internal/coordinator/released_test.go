package coordinator_test

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/control/backups"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// TestReleasedDataOpensWhole starts a coordinator on what a released binary stored, and expects that
// binary's answers. testdata/released/record.sh writes the archives, which must never be regenerated.
func TestReleasedDataOpensWhole(t *testing.T) {
	archives := must(filepath.Glob("testdata/released/*.tar.gz"))
	if len(archives) == 0 {
		t.Fatal("testdata/released has no archive")
	}
	for _, archive := range archives {
		if strings.HasSuffix(archive, "-late.tar.gz") {
			runSubtestInVirtualTime(t, filepath.Base(archive), func(t *testing.T) { checkLateArchive(t, archive) })
			continue
		} else if strings.HasSuffix(archive, "-site.tar.gz") {
			runSubtestInVirtualTime(t, filepath.Base(archive)+"/replica", func(t *testing.T) {
				fixture := extractArchive(t, archive)
				startReleasedCluster(t, fixture, func(directory string, _ time.Time) error {
					return os.Rename(filepath.Join(fixture, "replica"), directory)
				}).expectRecordedAnswers(filepath.Join(fixture, "answers"))
			})
			runSubtestInVirtualTime(t, filepath.Base(archive)+"/scheduled backup", func(t *testing.T) { checkScheduledBackup(t, archive) })
			continue
		}
		runSubtestInVirtualTime(t, filepath.Base(archive)+"/replica and spools", func(t *testing.T) {
			fixture := extractArchive(t, archive)
			node := startReleasedCluster(t, fixture, func(directory string, _ time.Time) error {
				return os.Rename(filepath.Join(fixture, "replica"), directory)
			})
			node.expectRecordedAnswers(filepath.Join(fixture, "answers"))
			for _, name := range []string{"fra-1", "syd-1"} {
				node.deliverSpool(filepath.Join(fixture, name))
			}
			node.expectRecordedAnswers(filepath.Join(fixture, "spool-answers"))
		})
		runSubtestInVirtualTime(t, filepath.Base(archive)+"/backup", func(t *testing.T) {
			fixture := extractArchive(t, archive)
			node := startReleasedCluster(t, fixture, func(directory string, now time.Time) error {
				return replica.Restore(directory, "a", bytes.NewReader(must(os.ReadFile(filepath.Join(fixture, "backup")))), now)
			})
			must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
			node.expectRecordedAnswers(filepath.Join(fixture, "answers"))
		})
	}
}

// checkScheduledBackup expects the archive's answers from the newest of its scheduled backups.
func checkScheduledBackup(t *testing.T, archive string) {
	fixture := extractArchive(t, archive)
	repository := must(backups.Open(t.Context(), backups.Config{Directory: filepath.Join(fixture, "scheduled")}, 0, replica.Config{}))
	var fetched bytes.Buffer
	testkit.RequireNoError(t, repository.Fetch(t.Context(), must(repository.List(t.Context()))[0], &fetched))
	node := startReleasedCluster(t, fixture, func(directory string, now time.Time) error { return replica.Restore(directory, "a", &fetched, now) })
	must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
	node.expectRecordedAnswers(filepath.Join(fixture, "answers"))
}

// checkLateArchive expects history to record the archive's late summaries, and its alert to go on firing.
func checkLateArchive(t *testing.T, archive string) {
	fixture := extractArchive(t, archive)
	node := startReleasedCluster(t, fixture, func(directory string, _ time.Time) error {
		return os.Rename(filepath.Join(fixture, "replica"), directory)
	})
	var expected alert.State
	testkit.RequireNoError(t, json.Unmarshal(must(os.ReadFile(filepath.Join(fixture, "alerts"))), &expected))
	isSameFiring := func(a, b alert.Alert) bool {
		return a.ID == b.ID && a.Since.Equal(b.Since) && a.ResolvedAt.Equal(b.ResolvedAt)
	}
	actual := must(node.client.Alerts(t.Context()))
	if len(expected.Alerts) == 0 || !reflect.DeepEqual(actual.Config, expected.Config) || !slices.EqualFunc(actual.Alerts, expected.Alerts, isSameFiring) {
		t.Errorf("the state of alerting is %+v, expected %+v", actual, expected)
	}
	lines := strings.Split(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(fixture, "answers"))))), "\n")
	for pair := range slices.Chunk(lines, 2) {
		var recorded query.Answer
		testkit.RequireNoError(t, json.Unmarshal([]byte(pair[1]), &recorded))
		request := query.Request{Dimension: recorded.Dimension.Dimension, Measure: recorded.Measure, Region: recorded.Region, Start: recorded.Start, End: recorded.End, Limit: 100}
		testkit.WaitUntil(t, func() error {
			answer, err := node.client.Query(t.Context(), request)
			if err == nil && !isSameButForRounding(answer, &recorded) {
				err = fmt.Errorf("%s is %+v, expected %+v", pair[0], answer, recorded)
			}
			return err
		})
	}
}

// isSameButForRounding compares an answer from summaries that this release has recorded with that of the release that
// stored them. History rounds each count at random, which can also reorder the results.
func isSameButForRounding(actual, recorded *query.Answer) bool {
	describeCoverage := func(answer query.Answer) string {
		answer.Results = nil
		return describeAnswer(must(json.Marshal(answer)))
	}
	isNear := func(a, b float64) bool { return math.Abs(a-b) <= 2+b/1000 }
	isMissing := func(expected query.Result) bool {
		return !slices.ContainsFunc(actual.Results, func(result query.Result) bool {
			return result.Key == expected.Key && isNear(result.Estimate, expected.Estimate) &&
				isNear(result.Lower, expected.Lower) && isNear(result.Upper, expected.Upper)
		})
	}
	return describeCoverage(*actual) == describeCoverage(*recorded) && len(actual.Results) == len(recorded.Results) &&
		!slices.ContainsFunc(recorded.Results, isMissing)
}

func extractArchive(t *testing.T, path string) (directory string) {
	directory = t.TempDir()
	archive := tar.NewReader(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(path))))))
	for {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			return directory
		case err != nil:
		case header.Typeflag == tar.TypeDir:
			err = os.MkdirAll(filepath.Join(directory, header.Name), 0o700)
		default:
			err = os.WriteFile(filepath.Join(directory, header.Name), must(io.ReadAll(archive)), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

// startReleasedCluster starts the fixture's coordinator at the time of the recording, with new
// certificates and ports. install fills its absent data directory.
func startReleasedCluster(t *testing.T, fixture string, install func(directory string, now time.Time) error) *testNode {
	now := must(time.Parse(time.RFC3339+"\n", string(must(os.ReadFile(filepath.Join(fixture, "time"))))))
	c := &testCluster{t: t, directory: filepath.Join(t.TempDir(), "cluster")}
	c.unixNano.Store(now.UnixNano())
	nodes := describeShard(t, 0, 1)
	nodes[0].Name = "a"
	files := must(provision.Create(provision.Options{Directory: c.directory, Shards: [][]provision.Node{nodes}, AnonymousReads: true}))
	path := files.Coordinators[0].ConfigFile
	config := must(coordinator.LoadConfig(path))
	// The stored membership has the recording's peer address, which this test does not own.
	config.AddressOverrides = map[string]string{"127.0.0.1:7702": config.Peer.Address()}
	if err := errors.Join(configfile.Save(path, config), os.RemoveAll(config.DataDirectory), install(config.DataDirectory, now)); err != nil {
		t.Fatal(err)
	}
	c.startNodes(files)
	if must(c.nodes[0].client.Status(t.Context())).CopyReason != "" {
		c.activate()
	}
	testkit.WaitUntil(t, func() error {
		status, err := c.nodes[0].client.Status(t.Context())
		if err == nil && status.FeatureVersion != catalog.FeatureVersion {
			err = fmt.Errorf("the feature version is %d, expected %d", status.FeatureVersion, catalog.FeatureVersion)
		}
		return err
	})
	return c.nodes[0]
}

// deliverSpool sends the pending summaries of the edge whose data is in directory.
func (n *testNode) deliverSpool(directory string) {
	t := n.cluster.t
	edge := &testEdge{cluster: n.cluster, Credential: credential.Credential{
		Authority: string(must(os.ReadFile(n.config.AuthorityFile))), Coordinators: []string{n.config.Ingest.Address()},
	}}
	if err := configfile.Load(filepath.Join(directory, "credential.yaml"), &edge.Credential); err != nil {
		t.Fatal(err)
	}
	summaries := must(spool.Open(directory, summary.MaxBytes))
	defer summaries.Close()
	epochs := summaries.PendingEpochs()
	if len(epochs) != 2 {
		t.Fatalf("the spool has the pending epochs %v, expected 2", epochs)
	}
	n.cluster.endEpoch(epochs[1], 9*time.Second)
	stream := edge.connect(0)
	for _, epoch := range epochs {
		stream.backfill(must(summaries.Read(epoch)), accepted)
	}
}

// expectRecordedAnswers repeats the requests in a file of alternating requests and answers.
func (n *testNode) expectRecordedAnswers(path string) {
	t := n.cluster.t
	lines := bufio.NewScanner(bytes.NewReader(must(os.ReadFile(path))))
	// notStored is the first release's answer for a dimension that it did not count.
	const notStored = `{"status": 400}`
	requestCount := 0
	for ; lines.Scan(); requestCount++ {
		request := lines.Text()
		lines.Scan()
		var actual string
		testkit.WaitUntil(t, func() error {
			response, err := sendRequest(&http.Request{URL: must(url.Parse(n.config.APIURL() + "/api/v1/" + request))})
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body := must(io.ReadAll(response.Body))
			if response.StatusCode == http.StatusServiceUnavailable {
				return errors.New(string(body))
			}
			// A dimension that was not counted is now pulled. No edge is connected, so each must be named as missing.
			var answer query.Answer
			if json.Unmarshal(body, &answer) == nil && answer.IsPulled && answer.Partial && answer.Coverage.CoveredEdgeEpochCount == 0 &&
				answer.Total == 0 && len(answer.Coverage.Missing) == answer.Coverage.ExpectedCount &&
				!slices.ContainsFunc(answer.Results, func(result query.Result) bool { return result.Estimate != 0 }) {
				body = []byte(notStored)
			}
			actual = describeAnswer(body)
			return nil
		})
		expected := describeAnswer(lines.Bytes())
		// The samples of a recorded pull were in the memory of the edges.
		if recorded := (query.Answer{}); json.Unmarshal(lines.Bytes(), &recorded) == nil && recorded.IsPulled {
			expected = describeAnswer([]byte(notStored))
		}
		// The edge that the recorded rows lack has no summary, which an answer from rows now states.
		if strings.Contains(request, "source=rows") {
			expected = strings.ReplaceAll(expected, string(pull.ReasonNotRetained), "no_summary")
		}
		if actual != expected {
			t.Errorf("%s is\n%s\nexpected\n%s", request, actual, expected)
		}
	}
	if err := lines.Err(); err != nil || requestCount == 0 {
		t.Fatalf("read %d requests from %s, with error %v", requestCount, path, err)
	}
}

// describeAnswer returns what an answer says about the stored data, or the status of a refusal.
func describeAnswer(body []byte) string {
	var answer struct {
		query.Answer
		Status int
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return err.Error()
	}
	var text strings.Builder
	fmt.Fprintf(&text, "status %d, %s to %s, total %g, partial %t, covered %s, missing %v:", answer.Status, answer.Start, answer.End,
		answer.Total, answer.Partial, answer.Coverage.CoveredIDs, answer.Coverage.Missing)
	for _, result := range answer.Results {
		fmt.Fprintf(&text, " %s=%g[%g,%g]", result.Key, result.Estimate, result.Lower, result.Upper)
	}
	return text.String()
}
