package rows

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/sampleexport"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// customerName needs quotes in CSV and in SQL.
const customerName = "o'neil, ltd"

// world has host a in ams on shard 0, and b in sin on shard 1. Both count the minute from first.
type world struct {
	*testcluster.Cluster
	t     *testing.T
	hosts []*testcluster.Host
	first traffic.Epoch
}

var ipv6Flow = testcluster.Flow{Source: netip.MustParseAddr("2001:db8:1::1"), Destination: netip.MustParseAddr("2001:db8:2::2"), SrcPort: 123, DstPort: 0, Packets: 7, Bytes: 703}

func startWorld(t *testing.T, retention time.Duration) *world {
	w := &world{Cluster: testcluster.Start(t, testcluster.Options{ShardCount: 2, Retention: retention}), t: t}
	_, err := w.Admin().SetCustomers(t.Context(), []byte("prefix,customer\n192.0.2.0/31,\""+customerName+"\"\n"))
	testkit.RequireNoError(t, err)
	for shard, region := range []string{"ams", "sin"} {
		h := w.NewHost(string(rune('a' + shard)))
		h.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
			return append(testcluster.GenerateFlows(h.Index, 1, epoch, direction), ipv6Flow)
		}
		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: region, Shard: &shard}))
		h.Start()
		w.hosts = append(w.hosts, h)
	}
	w.first = traffic.EpochAt(time.Now().Add(90 * time.Second).Truncate(time.Minute))
	return w
}

func (w *world) waitUntilEpoch(epoch traffic.Epoch) {
	time.Sleep(time.Until(epoch.Start().Add(5 * time.Second)))
}

// sumFlows returns the packets and bytes of the flows from port in the minute from w.first.
func (w *world) sumFlows(hosts []*testcluster.Host, port uint16) (packetCount, byteCount uint64) {
	for _, h := range hosts {
		for epoch := w.first; epoch < w.first+6; epoch++ {
			for _, f := range h.ListFlows(epoch, traffic.Ingress) {
				if f.SrcPort == port {
					packetCount, byteCount = packetCount+f.Packets, byteCount+f.Bytes
				}
			}
		}
	}
	return packetCount, byteCount
}

func (w *world) formatMinute(further string) url.Values { return w.formatRange(further, w.first+6) }

// formatRange adds to the parameters in further the time from w.first up to end.
func (w *world) formatRange(further string, end traffic.Epoch) url.Values {
	parameters, err := url.ParseQuery(further)
	testkit.RequireNoError(w.t, err)
	parameters.Set("start", w.first.Start().UTC().Format(time.RFC3339))
	parameters.Set("end", end.Start().UTC().Format(time.RFC3339))
	return parameters
}

func (w *world) expectCount(further string, expectedSource query.SourceKind, expectedCount uint64) {
	w.t.Helper()
	answer, err := w.Admin().QueryParameters(w.t.Context(), w.formatMinute(further))
	testkit.RequireNoError(w.t, err)
	if result := answer.Results[0]; answer.Source != expectedSource || answer.Partial || result.Lower != float64(expectedCount) || result.Upper != float64(expectedCount) {
		w.t.Errorf("%s has %+v from %s with partial=%t, expected exactly %d from %s", further, result, answer.Source, answer.Partial, expectedCount, expectedSource)
	}
}

func TestQueriesTakeTheBestSourceWithoutAFlag(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		w := startWorld(t, 4*time.Minute)
		w.waitUntilEpoch(w.first + 9)
		packetCount, byteCount := w.sumFlows(w.hosts, 123)
		w.expectCount("dimension=src_port&key=123", query.SourcePull, packetCount)

		// A restart empties the sample memory, so a pull lacks the edge.
		w.hosts[1].Stop()
		w.hosts[1].Start()
		time.Sleep(10 * time.Second)
		w.expectCount("dimension=src_port&key=123&measure=bytes&packet_length=1-9000", query.SourceRows, byteCount)

		for _, h := range w.hosts {
			h.Stop()
		}
		time.Sleep(5 * time.Minute)
		ownCount, _ := w.sumFlows(w.hosts[1:], 11211)
		w.expectCount("dimension=src_port&key=123", query.SourceRows, packetCount)
		w.expectCount("dimension=dst_port&edge=b", query.SourceRows, ownCount)
		w.expectCount("dimension=customer%2Bsrc_port%2Bdst_addr&region=sin", query.SourceRows, ownCount)
		w.expectCount("dimension=dst_addr%2Bsrc_port&dst_addr=2001:db8::/32", query.SourceRows, 12*ipv6Flow.Packets)
		w.expectCount("dimension=dst_port&key=0", query.SourceHistory, 12*ipv6Flow.Packets)
		if _, err := w.Admin().QueryParameters(t.Context(), w.formatMinute("dimension=src_port&pull=true")); !errors.Is(err, query.ErrNotFound) {
			t.Errorf("the error for an expired pull is %v, expected %v", err, query.ErrNotFound)
		}

		series, err := w.Admin().Series(t.Context(), w.formatMinute("dimension=src_port&key=123&dst_port=0&step=10s"))
		testkit.RequireNoError(t, err)
		if series.Source != query.SourceRows || series.Partial || len(series.Points) != 6 || slices.ContainsFunc(series.Points, func(p api.Point) bool { return p.Estimate != 14 }) {
			t.Errorf("the series is %+v, expected 6 points of 14 packets from sample rows", series)
		}
		parameters := w.formatMinute("dimension=src_port&key=123")
		parameters.Set("start", (w.first + 3).Start().UTC().Format(time.RFC3339))
		changes, err := w.Admin().FindChanges(t.Context(), parameters)
		testkit.RequireNoError(t, err)
		if change := changes.Results[0]; changes.Partial || changes.Baseline.Source != query.SourceRows || change.Period.Estimate+change.Baseline.Estimate != float64(packetCount) {
			t.Errorf("the changes are %+v, expected two halves of %d packets from sample rows", changes, packetCount)
		}
	})
}

// exportFiles writes samples.parquet and coverage.parquet into directory.
func (w *world) exportFiles(directory string, parameters url.Values) *api.SampleCoverage {
	file, err := os.Create(filepath.Join(directory, "samples.parquet"))
	testkit.RequireNoError(w.t, err)
	defer file.Close()
	testkit.RequireNoError(w.t, w.Admin().ExportSamples(w.t.Context(), parameters, file))
	info, err := file.Stat()
	testkit.RequireNoError(w.t, err)
	coverage, _, err := sampleexport.ReadCoverage(file, info.Size())
	testkit.RequireNoError(w.t, err)
	gaps, err := os.Create(filepath.Join(directory, "coverage.parquet"))
	testkit.RequireNoError(w.t, err)
	testkit.RequireNoError(w.t, errors.Join(sampleexport.WriteCoverage(gaps, coverage), gaps.Close()))
	return coverage
}

func TestExportHasNoValueOfAnUnobservedField(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w, directory := startWorld(t, 0), t.TempDir()
		h := w.NewHost("c")
		h.Unobserved = traffic.FieldSet(0).With(traffic.SrcPort).With(traffic.DstAddr).With(traffic.PacketLength)
		h.ListFlows = func(traffic.Epoch, traffic.Direction) []testcluster.Flow { return []testcluster.Flow{ipv6Flow} }
		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "ams"}))
		h.Start()
		w.waitUntilEpoch(w.first + 9)
		coverage := w.exportFiles(directory, w.formatMinute("region=ams"))
		if gaps := coverage.Unobserved; coverage.Partial || len(gaps) != 2 || gaps[1].Edge != "c" || strings.Join(gaps[1].Fields, ",") != "src_port,dst_addr,packet_length,interface" {
			t.Errorf("the coverage is %+v, expected a complete one that names the fields of edge c", coverage)
		}
		type row struct {
			Edge    string  `parquet:"edge"`
			SrcPort *int64  `parquet:"src_port"`
			DstAddr *string `parquet:"dst_addr"`
			DstPort *int64  `parquet:"dst_port"`
			Weight  int64   `parquet:"weight"`
			Bytes   int64   `parquet:"byte_weight"`
		}
		rows, err := parquet.ReadFile[row](filepath.Join(directory, "samples.parquet"))
		testkit.RequireNoError(t, err)
		isUnobserved := func(r row) bool { return r.Edge == "c" }
		isWrong := func(r row) bool {
			return (r.SrcPort == nil) != isUnobserved(r) || (r.DstAddr == nil) != isUnobserved(r) || r.DstPort == nil ||
				isUnobserved(r) && (r.Bytes < 100*r.Weight || r.Bytes > 101*r.Weight)
		}
		if !slices.ContainsFunc(rows, isUnobserved) || slices.ContainsFunc(rows, isWrong) {
			t.Errorf("the rows are %+v, expected null in src_port and dst_addr exactly for edge c, and 100 to 101 bytes for each of its packets", rows)
		}
	})
}

func TestDuckDBReadsAnExport(t *testing.T) {
	program := testkit.FindProgram(t, "duckdb")
	testcluster.Run(t, func(t *testing.T) {
		directory := t.TempDir()
		expectRows := func(statement, expected string) {
			t.Helper()
			command := exec.Command(program, "-init", os.DevNull, "-list", "-noheader", "-c", statement)
			command.Dir = directory
			output, err := command.Output()
			if actual := strings.TrimSpace(string(output)); err != nil || actual != expected {
				t.Errorf("%s gives %q with error %v, expected %q", statement, actual, err, expected)
			}
		}
		w := startWorld(t, 0)
		w.waitUntilEpoch(w.first + 7)
		w.hosts[1].Stop()
		w.waitUntilEpoch(w.first + 15)

		if coverage := w.exportFiles(directory, w.formatMinute("")); coverage.Partial {
			t.Errorf("the coverage is %+v, expected a complete one", coverage)
		}
		packetCount, byteCount := w.sumFlows(w.hosts, 123)
		expectRows("SELECT sum(weight), sum(byte_weight), count(DISTINCT time), epoch(min(time))::BIGINT FROM 'samples.parquet' WHERE src_port = 123",
			fmt.Sprintf("%d|%d|6|%d", packetCount, byteCount, w.first.Start().Unix()))
		expectRows("SELECT DISTINCT direction, region, edge, customer, src_prefix, dst_addr, dst_port FROM 'samples.parquet' WHERE src_port = 123 AND edge = 'b' ORDER BY dst_port",
			"ingress|sin|b|NULL|2001:db8:1::/48|2001:db8:2::2|0\ningress|sin|b|"+customerName+"|10.0.0.0/24|192.0.2.0|443")
		expectRows("SELECT edge, date_diff('second', start_time, end_time), reason, has_rows, fields FROM 'coverage.parquet'",
			"a|60|field_not_observed|true|interface\nb|60|field_not_observed|true|interface")

		parameters := w.formatMinute("region=sin&dst_port=0")
		parameters.Set("end", (w.first + 12).Start().UTC().Format(time.RFC3339))
		if coverage := w.exportFiles(directory, parameters); !coverage.Partial {
			t.Errorf("the coverage is %+v, expected a partial one", coverage)
		}
		// The edge has sent the one whole epoch of its second minute at its stop.
		expectRows("SELECT sum(weight) FROM 'samples.parquet'", fmt.Sprint(7*ipv6Flow.Packets))
		expectRows("SELECT edge, epoch(start_time)::BIGINT, epoch(end_time)::BIGINT, reason, has_rows FROM 'coverage.parquet' WHERE fields IS NULL",
			fmt.Sprintf("b|%d|%d|samples_not_retained|false", (w.first+7).Start().Unix(), (w.first+12).Start().Unix()))

		w.exportFiles(directory, w.formatMinute("dst_port=22"))
		expectRows("SELECT count(*) FROM 'samples.parquet'", "0")
		for further, expected := range map[string]error{"region=lon": query.ErrBadRequest, "customer=nobody": query.ErrBadRequest, "src_asn=1": query.ErrBadRequest} {
			if err := w.Admin().ExportSamples(t.Context(), w.formatMinute(further), &strings.Builder{}); !errors.Is(err, expected) {
				t.Errorf("the error for %s is %v, expected %v", further, err, expected)
			}
		}
	})
}
