package history

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestStragglerRewritesOnlyItsRegionAndTheFleet(t *testing.T) {
	for _, isAmended := range []bool{false, true} {
		f := newFixture(t)
		f.withheld = []traffic.Epoch{firstEpoch + 2}
		f.advance(3)
		var commands []byte
		f.writer.Propose = func(ctx context.Context, command []byte) error {
			commands = append(commands, command...)
			return f.applyCommand(ctx, command)
		}
		f.withheld, f.progress.AmendmentVersion = nil, uint64(convertToBit(isAmended))
		f.updateHistory()
		for region, expected := range map[string]bool{"": true, "west": true, "east": isAmended} {
			key := period{level: epochLevel, first: firstEpoch + 2}.buildTableKey(traffic.TableID{Region: region, Dimension: traffic.DstPort}, headerPart)
			if actual := bytes.Contains(commands, key); actual != expected {
				t.Errorf("with isAmended %t, the table of region %q is written: %t", isAmended, region, actual)
			}
			expectedPackets := float64(3 * 2 * (1 + convertToBit(region == "")))
			if answer := f.requireAnswer(f.progress.Range, query.Request{Region: region, Keys: []string{"1"}}); answer.Partial || answer.Results[0].Lower != expectedPackets {
				t.Errorf("region %q has %+v, partial %t, expected %g packets", region, answer.Results[0], answer.Partial, expectedPackets)
			}
		}
	}
}

func TestSettlingTimeGrowsWithTheSummaries(t *testing.T) {
	for revision, expected := range map[uint64]time.Duration{2: settlingTime, 999: settlingTime, 16_000: 4250 * time.Millisecond, 1e6: maxSettlingTime} {
		if actual := computeSettlingTime(revision); actual != expected {
			t.Errorf("computeSettlingTime(%d) = %v, expected %v", revision, actual, expected)
		}
	}
}

func TestLargeShardHasFewerWorkers(t *testing.T) {
	for edgeCount, expected := range map[int]int{4000: 6, 16_667: 2, 100_000: 1} {
		backlog := &plan{planner: &planner{}, Progress: Progress{Range: Range{Last: 1000}, EdgeCount: edgeCount}}
		for epoch := range traffic.Epoch(10) {
			backlog.jobs = append(backlog.jobs, backlog.newRecordJob(Range{epoch, epoch}))
		}
		if actual := len(backlog.selectJobs(6)); actual != expected {
			t.Errorf("%d edges start %d jobs, expected %d", edgeCount, actual, expected)
		}
	}
}
