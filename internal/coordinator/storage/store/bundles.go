package store

import (
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A bundle is a run of stored members in the command that stores summaries. It starts with the one that has the site's
// tables. Those tables have the counts of every member, so the store accepts either all members or none. An
// accepted member is then the summary of its edge and epoch: it has that key, index bit and checksum.

func (s Summary) isMember() bool { return summary.IsMember(s.Data) }

// checkMembers returns nil if the bundle of members can be accepted, and otherwise each member's outcome. findFirst
// returns Duplicate or Conflict for a member whose edge has a summary, and otherwise 0.
func (s *State) checkMembers(shard int, members []Summary, findFirst func(Summary) (Outcome, error)) (outcomes []Outcome, err error) {
	outcomes = make([]Outcome, len(members))
	epoch, region, isRefused := members[0].Epoch, "", false
	isSeen := make(map[uint32]bool, len(members))
	for index, member := range members {
		// Only its own summary can make an edge delete it, or put it in conflict.
		outcomes[index] = Unbundled
		isLive := s.FeatureVersion >= catalog.FourthFeatureVersion && member.Epoch == epoch && epoch >= s.Cutoff
		if isLive && member.isMember() && !isSeen[uint32(member.Edge)] && s.checkExpected(shard, member) == 0 {
			first, err := findFirst(member)
			if err != nil {
				return nil, err
			}
			if own := s.Catalog.ListRecordsUntil(member.Edge, epoch)[0].Region; first == Duplicate {
				outcomes[index] = Duplicate
			} else if first == 0 && (region == "" || own == region) {
				outcomes[index], region = BundleRefused, own
			}
		}
		isSeen[uint32(member.Edge)], isRefused = true, isRefused || outcomes[index] != BundleRefused
	}
	if !isRefused {
		return nil, nil
	}
	return outcomes, nil
}

// refuseBundle checks the bundle that starts at position, and returns the position after it. If the bundle is refused,
// it sets the outcome of each member. modified has the indexes that this command has changed.
func (u *update) refuseBundle(summaries []Summary, position int, modified map[traffic.Epoch]feed.Entry) (end int, err error) {
	first := summaries[position]
	memberCount, isFirst := summary.ReadMemberCount(first.Data)
	if end = position + memberCount; !isFirst || end > len(summaries) {
		u.result.Outcomes[position] = Unbundled
		return position + 1, nil
	}
	outcomes, err := u.state.checkMembers(u.shard, summaries[position:end], func(member Summary) (Outcome, error) {
		index, isModified := modified[member.Epoch]
		if !isModified {
			index = u.state.Feed.Find(member.Epoch)
		}
		if !index.Stored.Contains(uint32(member.Edge)) {
			return 0, nil
		}
		return u.compareWithFirst(member, summaries)
	})
	copy(u.result.Outcomes[position:], outcomes)
	return end, err
}

// FindBundleOutcomes returns the outcome of each of members if their bundle would be refused, and nil if it must be proposed.
func (s *Store) FindBundleOutcomes(members []Summary) []Outcome {
	state := s.State()
	outcomes, _ := state.checkMembers(s.shard, members, func(member Summary) (Outcome, error) {
		if !state.Epoch(member.Epoch).Stored.Contains(uint32(member.Edge)) {
			return 0, nil
		}
		if s.FindOutcome(member) == Duplicate {
			return Duplicate, nil
		}
		return Conflict, nil
	})
	return outcomes
}
