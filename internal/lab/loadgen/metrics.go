package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/setup/pki"
)

const (
	receivedBytesMetric = "sketchmon_ingest_received_bytes_total"
	sentBytesMetric     = "sketchmon_ingest_sent_bytes_total"
	bundledMetric       = "sketchmon_ingest_bundled_summaries_total"
	rowBytesMetric      = "sketchmon_coordinator_sample_row_bytes_total"
	cpuSecondsMetric    = "process_cpu_seconds_total"
	memoryBytesMetric   = "process_resident_memory_bytes"
	startTimeMetric     = "process_start_time_seconds"

	scrapeTimeout = 4 * time.Second
	statusTimeout = time.Second
)

// metricValues holds a coordinator's metrics by name. It is nil if the coordinator did not answer.
type metricValues map[string]float64

// target is a coordinator to scrape.
type target struct{ machine, url string }

// scraper reads the Prometheus metrics of each coordinator. Its calls must not overlap.
type scraper struct {
	config  client.Config
	http    *http.Client
	targets []target
}

func newScraper(config client.Config) (s *scraper, err error) {
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return network.DialTCP(ctx, address) },
	}
	if config.Authority != "" {
		transport.TLSClientConfig, err = pki.NewClientConfig([]byte(config.Authority))
	}
	s = &scraper{config: config, http: &http.Client{Transport: transport}}
	for _, url := range config.URLs {
		s.targets = append(s.targets, target{url, url})
	}
	return s, err
}

// updateTargets selects the coordinators of status, which includes shards that were added
// during the run. It keeps the previous ones unless status has the URL of each.
func (s *scraper) updateTargets(status api.Status) {
	var targets []target
	for _, shard := range status.Shards {
		for _, coordinator := range shard.Coordinators {
			if coordinator.APIURL == "" {
				return
			}
			targets = append(targets, target{cmp.Or(coordinator.Machine, coordinator.Name), coordinator.APIURL})
		}
	}
	if len(targets) > 0 {
		s.targets = targets
	}
}

func (s *scraper) scrapeAll(ctx context.Context) map[target]metricValues {
	values := make([]metricValues, len(s.targets))
	var group sync.WaitGroup
	for index, scraped := range s.targets {
		group.Go(func() { values[index] = s.scrape(ctx, scraped.url) })
	}
	group.Wait()
	results := map[target]metricValues{}
	for index, scraped := range s.targets {
		results[scraped] = values[index]
	}
	return results
}

func (s *scraper) scrape(ctx context.Context, url string) metricValues {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	body, err := s.get(ctx, url, "/metrics?process_only=true")
	if err != nil && ctx.Err() == nil { // Release 94e35a2e refuses the parameter.
		body, err = s.get(ctx, url, "/metrics")
	}
	values := metricValues{}
	for line := range strings.Lines(string(body)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	if err != nil || len(values) == 0 {
		return nil
	}
	return values
}

func (s *scraper) get(ctx context.Context, url, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+s.config.Token)
	response, err := s.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %.200s", response.Status, body)
	}
	return body, err
}

// isSameRun reports whether one process has answered both scrapes.
func isSameRun(earlier, later metricValues) bool {
	return earlier != nil && later != nil && earlier[startTimeMetric] == later[startTimeMetric]
}

// addMetrics sets the statistics that come from two scrapes, an epoch apart.
func (e *LiveStatistics) addMetrics(before, after map[target]metricValues) {
	cpuSeconds, memoryBytes := map[string]float64{}, map[string]float64{}
	for scraped, later := range after {
		earlier := before[scraped]
		if !isSameRun(earlier, later) {
			e.UnscrapedCount++
			continue
		}
		e.WireBytes += later[receivedBytesMetric] - earlier[receivedBytesMetric]
		e.BundledCount += later[bundledMetric] - earlier[bundledMetric]
		e.SampleRowBytes += later[rowBytesMetric] - earlier[rowBytesMetric]
		e.DownlinkBytes += later[sentBytesMetric] - earlier[sentBytesMetric]
		cpuSeconds[scraped.machine] += later[cpuSecondsMetric] - earlier[cpuSecondsMetric]
		memoryBytes[scraped.machine] += later[memoryBytesMetric]
		e.CoordinatorCPUSeconds = max(e.CoordinatorCPUSeconds, cpuSeconds[scraped.machine])
		e.CoordinatorMemoryBytes = max(e.CoordinatorMemoryBytes, memoryBytes[scraped.machine])
	}
}
