package script

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// queryCounts is "query [from=MARK] [to=MARK] [region=REGION] [edge=NAME] [by-customer] [keys=(KEY,...)] [from-rows] [check-bounds] [show-share] [NODES]". It asks the first of
// NODES for the ingress packets from the epoch of from until before that of to. The default end is the last epoch whose
// summaries are due, and the default length one epoch.
//
// It prints whether the answer is complete, and compares each key's count with the hosts' true traffic: "exact", "short"
// or "excessive". A complete answer that is not exact fails the test, unless the line has the flag
// may-be-wrong, for a known bug or a case outside the fault model. With check-bounds, each interval must hold the true
// count of the covered edges. show-share also prints the counted share of the traffic.
func queryCounts(s *Scenario, line *Line) (string, error) {
	end := s.FindMark(line, "to", traffic.EpochAt(time.Now().Add(-3*time.Second-time.Millisecond)))
	first := s.FindMark(line, "from", end-1)
	request := query.Request{Dimension: traffic.DstPort, Region: line.Text("region", ""), Edge: line.Text("edge", ""), ExpandEdges: true}
	if line.Flag("by-customer") {
		request.Dimension = traffic.Customer
	}
	request.Keys, request.ShouldReadRows = line.List("keys"), line.Flag("from-rows")
	if first == end-1 {
		request.Epoch = &first
	} else {
		request.Start, request.End = first.Start(), end.Start()
	}
	mayBeWrong, checksBounds, showsShare := line.Flag("may-be-wrong"), line.Flag("check-bounds"), line.Flag("show-share")
	answer, err := s.ListSelectedNodes(line)[0].Client.Query(s.T.Context(), request)
	if err != nil {
		return "", err
	}
	// History widens a range that reaches behind the retention, to the periods that it retains.
	if answer.Source != query.SourceRows && time.Since(first.Start()) > cmp.Or(s.Shards[0][0].Config.Retention, coordinator.DefaultRetention) {
		first, end = min(first, traffic.EpochAt(answer.Start)), max(end, traffic.EpochAt(answer.End))
	}
	actual, expected := map[string]float64{}, s.countTruePackets(request, first, end)
	for _, result := range answer.Results {
		actual[result.Key] = result.Estimate
	}
	if checksBounds {
		s.checkBounds(line, request, answer, first, end)
	}
	verdict := compareCounts(actual, expected)
	if !answer.Partial && verdict != "exact" && !mayBeWrong {
		s.T.Errorf("%s: a complete answer has the counts %v, expected %v", line.Pos, actual, expected)
	}
	description := describeAnswer(answer, verdict)
	if showsShare {
		description += fmt.Sprintf("; share %.2f, load unknown: %t", answer.Coverage.EstimatedTrafficShare, answer.Coverage.IsLoadUnknown)
	}
	return description, nil
}

func (s *Scenario) checkBounds(line *Line, request query.Request, answer *query.Answer, first, end traffic.Epoch) {
	expected := map[string]float64{}
	for _, request.Edge = range answer.Coverage.Covered {
		for key, count := range s.countTruePackets(request, first, end) {
			expected[key] += count
		}
	}
	for _, result := range answer.Results {
		if count := expected[result.Key]; count < result.Lower || count > result.Upper {
			s.T.Errorf("%s: key %s has the bounds %g to %g, expected them to hold %g", line.Pos, result.Key, result.Lower, result.Upper, count)
		}
	}
}

func (s *Scenario) countTruePackets(request query.Request, first, end traffic.Epoch) map[string]float64 {
	counts := map[string]float64{}
	for _, h := range s.hosts {
		for epoch := first; epoch < end; epoch++ {
			if region := h.regions.findValue(epoch); cmp.Or(request.Region, region) != region || cmp.Or(request.Edge, h.Name) != h.Name {
				continue
			}
			for index, f := range h.ListFlows(epoch, traffic.Ingress) {
				key := fmt.Sprint(f.DstPort)
				if names := s.customers.findValue(epoch); request.Dimension == traffic.Customer && index < len(names) {
					key = names[index]
				} else if request.Dimension == traffic.Customer {
					key = "none"
				}
				if request.Keys == nil || slices.Contains(request.Keys, key) {
					counts[key] += float64(f.Packets)
				}
			}
		}
	}
	return counts
}

func compareCounts(actual, expected map[string]float64) string {
	for key, count := range actual {
		if count > expected[key] {
			return "excessive"
		}
	}
	if maps.Equal(actual, expected) {
		return "exact"
	}
	return "short"
}

func describeAnswer(answer *query.Answer, verdict string) string {
	parts := []string{"complete, " + verdict}
	if answer.Partial {
		parts[0] = "partial, " + verdict
	}
	addList := func(label string, values []string) {
		if len(values) > 0 {
			parts = append(parts, label+" "+strings.Join(slices.Sorted(slices.Values(values)), ", "))
		}
	}
	formatGaps := func(gaps []query.Gap) (texts []string) {
		for _, gap := range gaps {
			texts = append(texts, fmt.Sprintf("%s (%s)", gap.Edge, gap.Reason))
		}
		return texts
	}
	addList("covers", answer.Coverage.Covered)
	addList("lacks", formatGaps(answer.Coverage.Missing))
	addList("degraded", formatGaps(answer.Coverage.Degraded))
	addList("unmapped", answer.Coverage.UnmappedCustomers)
	if answer.Coverage.IsRosterUnconfirmed {
		parts = append(parts, "roster unconfirmed")
	}
	return strings.Join(parts, "; ")
}

// listRoster is "roster [NODES]". It prints each edge as NAME@REGION.
func listRoster(s *Scenario, line *Line) (string, error) {
	edges, err := s.ListSelectedNodes(line)[0].Client.Roster(s.T.Context())
	var texts []string
	for _, edge := range edges {
		texts = append(texts, edge.Name+"@"+edge.Region)
	}
	return cmp.Or(strings.Join(texts, ", "), "empty"), err
}

// listRegions is "regions [NODES]".
func listRegions(s *Scenario, line *Line) (string, error) {
	regions, err := s.ListSelectedNodes(line)[0].Client.ListRegions(s.T.Context())
	var texts []string
	for _, region := range regions {
		texts = append(texts, fmt.Sprintf("%s on shard %d", region.Name, region.Shard))
	}
	return cmp.Or(strings.Join(texts, ", "), "empty"), err
}

// describeStatus is "status [NODES]". It prints the sorted states of each shard's coordinators.
func describeStatus(s *Scenario, line *Line) (string, error) {
	status, err := s.ListSelectedNodes(line)[0].Client.Status(s.T.Context())
	var parts []string
	for _, shard := range status.Shards {
		var states []string
		for _, member := range shard.Coordinators {
			states = append(states, member.State)
		}
		slices.Sort(states)
		parts = append(parts, fmt.Sprintf("shard %d %s", shard.Shard, strings.Join(states, ", ")))
	}
	if status.UnconfirmedEpoch != nil {
		parts = append(parts, "roster unconfirmed")
	}
	return strings.Join(parts, "; "), err
}

// compareLogs is "logs". It prints how the catalog log of each further shard relates to that of shard 0.
func compareLogs(s *Scenario, _ *Line) (string, error) {
	first, err := s.ReadShardLog(0)
	var parts []string
	for shard := 1; shard < len(s.Shards); shard++ {
		relation := "has forked"
		switch log, err := s.ReadShardLog(shard); {
		case err != nil:
			relation = "does not reply"
		case log.IsPrefixOf(first) && len(log) == len(first):
			relation = "is equal"
		case log.IsPrefixOf(first):
			relation = "is behind"
		case first.IsPrefixOf(log):
			relation = "is ahead"
		}
		parts = append(parts, fmt.Sprintf("shard %d %s", shard, relation))
	}
	return strings.Join(parts, "; "), err
}
