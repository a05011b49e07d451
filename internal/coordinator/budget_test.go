package coordinator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestBudgetOfOneMemberEvictsNothing(t *testing.T) { checkLeastBudget(t, "shard0-2") }

func TestBudgetOfAMajorityEvictsMinutesOnEveryMember(t *testing.T) {
	checkLeastBudget(t, "shard0-1", "shard0-2")
}

// checkLeastBudget gives the members with names the least budget, and the others none. A restart flushes a member's tables, so that it can measure them.
func checkLeastBudget(t *testing.T, names ...string) {
	if testing.Short() {
		t.Skip("runs for over an hour of virtual time")
	}
	testcluster.Run(t, func(t *testing.T) {
		const regionCount = 12
		c := testcluster.Start(t, testcluster.Options{MemberCount: 3, Retention: time.Minute, EditConfig: func(config *coordinator.Config) {
			if slices.Contains(names, config.Name) {
				config.HistoryBytes = member.MinHistoryBytes
			}
		}})
		// The clock starts at midnight.
		time.Sleep(10 * time.Second)
		var hosts []*testcluster.Host
		for index := range regionCount {
			hosts = append(hosts, c.NewHost(fmt.Sprint("edge-", index)))
			testkit.RequireNoError(t, hosts[index].Enroll(api.NewEdge{Region: fmt.Sprint("region-", index)}))
			hosts[index].Start()
		}
		start := time.Now().Truncate(time.Hour)
		time.Sleep(68 * time.Minute)
		for _, node := range c.Shards[0] {
			node.Stop()
			node.Start()
			time.Sleep(time.Minute)
		}

		whole := query.Request{Dimension: traffic.DstPort, Region: "region-0", Start: start, End: start.Add(time.Hour)}
		for _, node := range c.Shards[0] {
			status, err := node.Client.Status(t.Context())
			testkit.RequireNoError(t, err)
			history := status.Shards[0].History
			shortened := slices.DeleteFunc(slices.Clone(history.Levels), func(level api.HistoryLevel) bool { return !level.IsShortened })
			evicts := len(names) > 1
			hasEvictedMinutes := len(shortened) > 0 && shortened[0].Level == "minute" && shortened[0].Start.Equal(whole.End)
			// A majority also sets the limit of billing data, but no budget deletes epochs or the hours of the current day.
			if slices.ContainsFunc(shortened, func(level api.HistoryLevel) bool { return level.Level != "minute" && level.Level != "five_minutes" }) {
				t.Fatalf("%s has shortened %+v, expected only minutes and five-minute periods", node.Config.Name, shortened)
			}
			if evicts && !hasEvictedMinutes || !evicts && len(shortened) > 0 || (history.CoarseningFactor > 1) != evicts || (history.BudgetBytes <= member.MinHistoryBytes) != evicts {
				t.Fatalf("%s has the history %+v, expected coarsening and evicted minutes before %s: %t", node.Config.Name, history, whole.End, evicts)
			}
			request := whole
			request.Start, request.End = start.Add(20*time.Minute), start.Add(21*time.Minute)
			answer, err := node.Client.Query(t.Context(), request)
			testkit.RequireNoError(t, err)
			var expected uint64
			for epoch := traffic.EpochAt(answer.Start); epoch <= answer.Epoch; epoch++ {
				for _, flow := range hosts[0].ListFlows(epoch, traffic.Ingress) {
					expected += flow.Packets
				}
			}
			if answer.End.Equal(whole.End) != evicts || answer.Partial || answer.Total != float64(expected) {
				t.Errorf("%s answers %+v for a minute, expected %d packets, and its whole hour only after an eviction", node.Config.Name, answer, expected)
			}
		}
	})
}
