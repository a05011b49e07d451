package member

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

func TestOnlyAMajorityChangesTheClockForEdges(t *testing.T) {
	now := time.Now()
	for expected, offsets := range map[time.Duration][]time.Duration{0: {-time.Hour}, -time.Hour: {-time.Hour, -time.Hour}} {
		m := NewMonitor(func() time.Time { return now })
		var reports []Report
		for _, offset := range offsets {
			reports = append(reports, Report{&peerpb.Report{UnixNanoseconds: now.Add(offset).UnixNano()}, time.Now()})
		}
		m.shardReports.Store(&reports)
		stated, isCorroborated := m.ReadClockForEdges()
		if actual := stated.Sub(now).Round(time.Hour); actual != expected || isCorroborated != (len(offsets) == 2) {
			t.Errorf("beside clocks that are off by %v, the clock is off by %s, expected %s; corroborated: %t", offsets, actual, expected, isCorroborated)
		}
	}
}

func TestShardHasNoQuorumWithALeaderlessMinority(t *testing.T) {
	shard := catalog.Shard{Members: []catalog.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	for _, test := range []struct {
		reachableCount int
		leader         string
		expected       bool
	}{{2, "", true}, {1, "c", true}, {1, "", false}, {0, "c", false}} {
		m := NewMonitor(time.Now)
		for index, member := range shard.Members {
			m.recordPoll(member.Name, time.Now().Add(-2*unreachableAge), Report{Report: &peerpb.Report{Leader: test.leader}}, nil)
			if index >= test.reachableCount {
				m.recordPoll(member.Name, time.Now().Add(-unreachableAge), Report{}, nil)
			}
		}
		if actual := m.mayHaveQuorum(shard); actual != test.expected {
			t.Errorf("mayHaveQuorum() = %t for %+v", actual, test)
		}
	}
}
