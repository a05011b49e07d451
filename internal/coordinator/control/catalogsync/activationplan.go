package catalogsync

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file decides whether an activation is safe. It does no I/O.

// activationPlan has the leader of each shard, by number. That of a shard which the activation can do without has no MemberState.
type activationPlan []surveyedMember

func newConflict(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errortype.ErrConflict, fmt.Sprintf(format, arguments...))
}

// planActivation returns the plan for a cluster of shardCount shards. An error that wraps query.ErrUnavailable may pass by itself.
func planActivation(surveyed survey, shardCount int) (activationPlan, error) {
	for _, described := range surveyed.members {
		for _, shard := range described.shardMap {
			if shard.Number >= shardCount {
				return nil, newConflict("the stated number of shards is %d, and coordinator %s knows shard %d", shardCount, described, shard.Number)
			}
		}
	}
	plan := make(activationPlan, shardCount)
	absences := make([]error, shardCount)
	for number := range plan {
		var err error
		if plan[number], err = surveyed.chooseLeader(number); err != nil {
			return nil, err
		} else if plan[number].MemberState == nil {
			absences[number] = surveyed.describeAbsence(number)
			// A copy leads about a second after its start, and would otherwise be left out.
			if slices.ContainsFunc(surveyed.members, func(m surveyedMember) bool { return int(m.Shard) == number && m.IsRestored }) {
				return nil, absences[number]
			}
		}
	}
	// A further shard needs only an active first one, unless its activation ends an upgrade. With no copy at all, one may have yet to start.
	first := plan[catalog.FirstShard]
	needsEveryShard := first.MemberState == nil || first.IsRestored || first.CatalogFeatureVersion < catalog.FourthFeatureVersion || len(plan.listRestored()) == 0
	if err := cmp.Or(absences...); err != nil && needsEveryShard {
		return nil, err
	}
	return plan, plan.check()
}

// chooseLeader returns the leader of the copy of the shard with the given number, or else of its newest active generation, or the zero value.
func (s survey) chooseLeader(number int) (chosen surveyedMember, _ error) {
	isCandidate := func(m surveyedMember) bool { return int(m.Shard) == number && m.IsLeader && m.Retirement == "" }
	for _, candidate := range s.members {
		if isCandidate(candidate) && (chosen.MemberState == nil || candidate.Generation > chosen.Generation) {
			chosen = candidate
		}
	}
	if chosen.MemberState == nil {
		return chosen, nil
	}
	for _, other := range slices.Concat(s.members, s.indirectMembers) {
		switch {
		case int(other.Shard) != number || other.Generation == chosen.Generation:
		case !isCandidate(other) && other.IsRestored && other.Generation > chosen.Generation:
			return chosen, fmt.Errorf("%w: coordinator %s has a later copy of shard %d, which has no leader yet", errortype.ErrNotReady, other, number)
		case !isCandidate(other):
		case other.IsRestored && chosen.IsRestored:
			return chosen, newConflict("coordinators %s and %s lead different copies of shard %d; stop one of them", chosen, other, number)
		case other.IsRestored:
			return chosen, newLiveLeaderError(other, chosen)
		case chosen.IsRestored:
			return chosen, newLiveLeaderError(chosen, other)
		}
	}
	return chosen, nil
}

func newLiveLeaderError(restored, live surveyedMember) error {
	return newConflict("coordinator %s has a copy of shard %d, and %s leads that shard with its live data; "+
		"to keep the live data, stop the copy; to lose it, stop every coordinator that has it", restored, live.Shard, live)
}

// describeAbsence returns the error for a shard without a leader, with what each of its known coordinators has replied.
func (s survey) describeAbsence(number int) error {
	var details []string
	for _, described := range s.members {
		if int(described.Shard) == number {
			details = append(details, fmt.Sprintf("%s: %s", described, described.describeNonLeader()))
		}
		for _, shard := range described.shardMap {
			for _, listed := range shard.Members {
				if err := s.failures[listed.PeerAddress]; shard.Number == number && err != nil {
					details = append(details, fmt.Sprintf("%s: %s", listed.Name, err.Error()))
				}
			}
		}
	}
	slices.Sort(details)
	return fmt.Errorf("%w: shard %d has no leader (%s); start it, restore it, or run `sketchmon recover empty` for it",
		errortype.ErrNotReady, number, cmp.Or(strings.Join(slices.Compact(details), "; "), "no URL of the client belongs to it"))
}

// describeNonLeader returns why m cannot lead an activation. Only the first start of a copy waits for no other member.
func (m surveyedMember) describeNonLeader() string {
	if m.IsRestored {
		return "a copy that does not lead; if it has restarted, stop it, " +
			"run `sketchmon recover skip-probe` with the names of its shard's other coordinators, and start it"
	}
	return cmp.Or(m.Retirement, "not the leader")
}

func (p activationPlan) listLeaders() []surveyedMember {
	return slices.DeleteFunc(slices.Clone(p), func(leader surveyedMember) bool { return leader.MemberState == nil })
}

func (p activationPlan) listRestored() []surveyedMember {
	return slices.DeleteFunc(p.listLeaders(), func(leader surveyedMember) bool { return !leader.IsRestored })
}

// findSource returns the leader whose log the cluster keeps: the longest, unless the first shard is active.
func (p activationPlan) findSource() surveyedMember {
	if first := p[catalog.FirstShard]; !first.IsRestored {
		return first
	}
	return slices.MaxFunc(p, func(a, b surveyedMember) int { return cmp.Compare(a.CatalogVersion, b.CatalogVersion) })
}

// check fails unless every shard of p can continue the log of findSource, with a generation that nothing has replaced.
func (p activationPlan) check() error {
	if len(p.listRestored()) == 0 {
		return nil
	}
	first, source := p[catalog.FirstShard], p.findSource()
	if source.CatalogVersion == 0 {
		return newConflict("no shard has a catalog; restore a backup of at least one")
	}
	requiredVersion := catalog.FourthFeatureVersion
	if first.IsRestored {
		requiredVersion = catalog.FifthFeatureVersion
	}
	for _, leader := range p.listLeaders() {
		// The log of an active shard grows during the survey, so only that of a copy can be compared with an active first shard's.
		isCompared := first.IsRestored || leader.IsRestored
		switch active := source.recoveries.FindActivation(int(leader.Shard)).Generation; {
		case leader.ClusterId != "" && leader.ClusterId != source.ClusterId:
			return newConflict("shards %d and %d have the data of different clusters", leader.Shard, source.Shard)
		case !leader.IsRestored && int(leader.FeatureVersion) < requiredVersion:
			return fmt.Errorf("%w: shard %d has feature version %d; upgrade all its coordinators", errortype.ErrNotReady, leader.Shard, leader.FeatureVersion)
		case isCompared && (leader.CatalogVersion > source.CatalogVersion || source.recoveries.Excludes(leader.CatalogVersion)):
			return newConflict("shard %d has version %d of the catalog, which an earlier recovery has discarded; "+
				"restore another backup of that shard, or run `sketchmon recover empty` for it", leader.Shard, leader.CatalogVersion)
		case isCompared && leader.Generation < active:
			return newOutdatedGenerationError(leader, active)
		case first.Generation < leader.Seal:
			return newOutdatedGenerationError(first, leader.Seal)
		}
	}
	return nil
}

// newOutdatedGenerationError advises a time that leaves room for the catalog's versions under generation.
func newOutdatedGenerationError(leader surveyedMember, generation uint64) error {
	return newConflict("shard %d has a recovery dated %s, which is later than the data of coordinator %s; if a clock was wrong, "+
		"or that data should return, stop that coordinator and run `sketchmon recover force --after %s` on it",
		leader.Shard, member.FormatGeneration(generation), leader, member.FormatGeneration(generation+uint64(time.Minute)))
}

// checkGenerations fails if a copy of p is not among generations, which are from a dry run.
func (p activationPlan) checkGenerations(generations []string) error {
	for _, leader := range p.listRestored() {
		if generation := strconv.FormatUint(leader.Generation, 10); !slices.Contains(generations, generation) {
			return newConflict("generations lacks %s, which the copy of shard %d has; take it from a new dry run", generation, leader.Shard)
		}
	}
	return nil
}

// describeRestored returns the argument of Catalog.PrepareActivation. The first shard has lost no
// change that precedes its backup, and none of an epoch for which an intact shard was current.
func (p activationPlan) describeRestored() (restored []catalog.RestoredShard) {
	for _, leader := range p.listRestored() {
		blindEpoch := leader.LostEpoch
		if leader.Shard == catalog.FirstShard {
			for _, other := range p {
				blindEpoch = max(blindEpoch, other.RefreshedEpoch)
			}
		}
		activation := catalog.ShardActivation{Shard: int(leader.Shard), Generation: leader.Generation, LostEpoch: traffic.Epoch(leader.LostEpoch)}
		restored = append(restored, catalog.RestoredShard{ShardActivation: activation, BlindEpoch: traffic.Epoch(blindEpoch)})
	}
	return restored
}

// describe returns the reply to the operator, in which each copy has restoredState.
func (p activationPlan) describe(restoredState string) (activation api.Activation) {
	for number, leader := range p {
		shard := api.ActivatedShard{Shard: number, State: api.ShardUnavailable}
		if leader.MemberState != nil {
			shard.State, shard.Leader, shard.CatalogVersion = api.ShardActive, leader.Name, leader.CatalogVersion
			shard.Generation = strconv.FormatUint(leader.Generation, 10)
		}
		if leader.GetIsRestored() {
			shard.State = restoredState
		}
		activation.Shards = append(activation.Shards, shard)
	}
	return activation
}
