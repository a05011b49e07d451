package history_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// startCoordinator runs a coordinator whose clock stands at now, until stop is called.
func startCoordinator(b *testing.B, config coordinator.Config, now time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	done := make(chan error, 1)
	go func() {
		done <- coordinator.Run(ctx, config, coordinator.Options{Logger: slog.New(slog.DiscardHandler), Now: func() time.Time { return now }})
	}()
	testkit.WaitUntil(b, func() error {
		_, err := fetchBody(b, config.APIURL()+"/readyz")
		return err
	})
	return func() {
		cancel()
		testkit.RequireNoError(b, <-done)
	}
}

func fetchBody(b *testing.B, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, url, nil)
	testkit.RequireNoError(b, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s = %d %s", url, response.StatusCode, body)
	}
	return body, err
}

// enrollFleet adds 4,000 edges in 20 regions, of which each fifth has one continent, and customerCount customers.
func enrollFleet(b *testing.B, clientFile string, customerCount int) (edges []traffic.Edge, customerMapDigest uint64) {
	var config client.Config
	testkit.RequireNoError(b, configfile.Load(clientFile, &config))
	admin, err := client.New(config)
	testkit.RequireNoError(b, err)
	defer admin.Close()
	requested := make([]api.NewEdge, 4000)
	for index := range requested {
		requested[index] = api.NewEdge{Name: fmt.Sprint("edge-", index), Region: fmt.Sprint("region-", index/200)}
	}
	_, err = admin.Enroll(b.Context(), requested, b.TempDir())
	testkit.RequireNoError(b, err)
	for index := range 20 {
		labels := traffic.Labels{"continent": fmt.Sprint("continent-", index%5)}
		_, err = admin.SetLabels(b.Context(), []api.LabelSet{{LabelTarget: catalog.LabelTarget{Region: fmt.Sprint("region-", index)}, Labels: labels}})
		testkit.RequireNoError(b, err)
	}
	csv := []byte("prefix,customer\n")
	for index := range customerCount {
		csv = fmt.Appendf(csv, "%d.%d.%d.0/24,customer-%d\n", 10+index>>16, index>>8&255, index&255, index)
	}
	_, err = admin.SetCustomers(b.Context(), csv)
	testkit.RequireNoError(b, err)
	customers, err := customer.ReadCSV(bytes.NewReader(csv), nil)
	testkit.RequireNoError(b, err)
	edges, err = admin.Roster(b.Context())
	testkit.RequireNoError(b, err)
	return edges, customers.Digest()
}

const firstSeededEpoch traffic.Epoch = 500_000 * 360

// startSeededCoordinator returns the API's URL of a coordinator just after epochs, whose history seed has written.
func startSeededCoordinator(b *testing.B, epochs history.Range, customerCount int, seed func(db *pebble.DB, edges []traffic.Edge, customerMapDigest uint64)) (url string, stop func()) {
	reserve := func() coordinator.Listener { return coordinator.Listener{Listen: testkit.ReserveAddress(b)} }
	files, err := provision.Create(provision.Options{
		Directory: filepath.Join(b.TempDir(), "cluster"), Sketch: traffic.SketchKeyed, AnonymousReads: true,
		Shards: [][]provision.Node{{{Name: "a", Ingest: reserve(), Peer: reserve(), API: reserve()}}},
	})
	testkit.RequireNoError(b, err)
	config, err := coordinator.LoadConfig(files.Coordinators[0].ConfigFile)
	testkit.RequireNoError(b, err)
	stop = startCoordinator(b, config, (epochs.First - 60).Start())
	edges, digest := enrollFleet(b, files.AdminClientFile, customerCount)
	stop()

	paths, err := filepath.Glob(filepath.Join(config.DataDirectory, "*", "state"))
	testkit.RequireNoError(b, err)
	// The files must be like those of a replica, or the coordinator would rewrite them during the benchmark.
	options := &pebble.Options{MemTableSize: 256 << 20, DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 0.5}
	}
	db, err := pebble.Open(paths[0], options)
	testkit.RequireNoError(b, err)
	seed(db, edges, digest)
	testkit.RequireNoError(b, db.Close())
	return config.APIURL() + api.BasePath, startCoordinator(b, config, epochs.Last.End().Add(9*time.Second))
}

// BenchmarkAPI queries one coordinator over HTTP, on 31 days of seeded history. It writes about 3 GB to a temporary directory.
func BenchmarkAPI(b *testing.B) {
	epochs := history.Range{First: firstSeededEpoch, Last: firstSeededEpoch + 31*traffic.EpochsPerDay + 200}
	url, stop := startSeededCoordinator(b, epochs, history.SeededCustomerCount, func(db *pebble.DB, edges []traffic.Edge, digest uint64) {
		b.Logf("a five-minute period takes %.0f bytes", history.SeedHistory(b, db, edges, epochs, digest))
	})
	defer stop()
	for _, test := range []struct{ name, target string }{
		{"changes-1h-prefixes", "/changes?dimension=src_prefix&start=1h"},
		{"changes-1h-customers", "/changes?dimension=customer&start=1h"},
		{"percentile-30d", "/percentile?key=customer-77&measure=bytes&start=30d"},
		{"export-30d", "/export?start=30d&format=csv"},
		{"top-10000-of-5m", "/top?dimension=src_prefix&limit=10000&start=5m"},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				if body, err := fetchBody(b, url+test.target); err != nil || bytes.Contains(body, []byte(`"partial":true`)) {
					b.Fatalf("error %v, body %.600s, expected a complete answer", err, body)
				}
			}
		})
	}
}
