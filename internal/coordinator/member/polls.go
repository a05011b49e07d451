package member

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	pollInterval = 500 * time.Millisecond
	// routineOffset is the time within an epoch of its routine polls. The links are idle then, and leaders have handed over.
	routineOffset = 6 * time.Second
	// PollTimeout also limits the error of a clock reading, to half its value.
	PollTimeout = 500 * time.Millisecond
	// maxPollTimeout is the most that FindPollTimeout gives a member of another shard, whose clock nothing reads.
	maxPollTimeout = 1250 * time.Millisecond
	// maxClockDrift is the largest change of the shard's clock, against the monotonic one, that ends no Watch.
	maxClockDrift = 50 * time.Millisecond
)

// FetchReport asks the coordinator at address for its report.
func (m *Member) FetchReport(ctx context.Context, address string) (Report, error) {
	start := time.Now()
	report, err := peer.NewClient(m.NewTransport(address)).ReportStatus(ctx, &emptypb.Empty{})
	return Report{Report: report, createdAt: start.Add(time.Since(start) / 2)}, err
}

// PollMembers collects reports until ctx ends. While nothing is wrong, it asks this shard's members
// and each other shard's leader once an epoch. See journal/idle-coordinators.md.
func (m *Member) PollMembers(ctx context.Context) {
	rotation := rand.IntN(1 << 20)
	var routineEpoch traffic.Epoch
	var members []replica.Member
	signalTime, signalClock := time.Now(), m.ReadClock()
	m.RepeatTask(ctx, "poll members", pollInterval, maxPollTimeout, func(ctx context.Context) error {
		shards := m.ListShards(m.Store.State().Catalog)
		epoch := traffic.EpochAt(m.ReadClock().Add(-routineOffset))
		isRoutine, isUnsettled := epoch != routineEpoch, m.isUnsettled()
		routineEpoch = epoch
		suspects := m.takeSuspects()
		suspects[m.Shard] = suspects[m.Shard] || isRoutine || isUnsettled
		// One other shard at a time keeps the cost independent of the cluster's size.
		if others := slices.DeleteFunc(slices.Clone(shards), func(shard catalog.Shard) bool { return shard.Number == m.Shard }); isUnsettled && len(others) > 0 {
			rotation++
			suspects[others[rotation%len(others)].Number] = true
		}
		m.pollShards(ctx, shards, func(shard catalog.Shard, name string, record peerRecord) bool {
			return suspects[shard.Number] || record.polledAt.IsZero() || record.isFailing() || isRoutine && slices.Contains([]string{name, ""}, m.findReportedLeader(shard))
		})
		if current := m.listOwnMembers(); !reflect.DeepEqual(current, members) || (m.ReadClock().Sub(signalClock)-time.Since(signalTime)).Abs() > maxClockDrift {
			members, signalTime, signalClock = current, time.Now(), m.ReadClock()
			m.SignalChange()
		}
		return nil
	})
}

// isUnsettled reports whether something waits for other coordinators' reports: an upgrade, a recovery,
// a wrong clock, or the changes of the catalog that a silent first shard has given to only some shards.
func (m *Member) isUnsettled() bool {
	state := m.Store.State()
	_, isUnconfirmed := state.FindUnconfirmedEpoch()
	return m.CheckClusterFeatures(catalog.FeatureVersion) != nil || isUnconfirmed || m.hasClockOffset() || m.isSilent(state.Catalog.Shard(catalog.FirstShard))
}

// RefreshReports polls the members whose reports would otherwise be too old for FindRecentReport. It takes at most FindPollTimeout.
func (m *Member) RefreshReports(ctx context.Context) {
	shards := m.ListShards(m.Store.State().Catalog)
	timeout := m.FindPollTimeout(shards...)
	// A poll that its caller has canceled would count as a failure.
	m.pollShards(context.WithoutCancel(ctx), shards, func(_ catalog.Shard, _ string, record peerRecord) bool {
		// PollMembers asks a failing member in every round.
		return !record.isFailing() && time.Since(record.polledAt) > unreachableAge-timeout-pollInterval/4
	})
}

// PollShard polls the members of the shard with the given number that were last polled before the given time. It takes at most FindPollTimeout.
func (m *Member) PollShard(ctx context.Context, number int, before time.Time) {
	m.pollShards(context.WithoutCancel(ctx), []catalog.Shard{m.Store.State().Catalog.Shard(number)}, func(_ catalog.Shard, _ string, record peerRecord) bool {
		return !record.isFailing() && record.polledAt.Before(before)
	})
}

// ListSilentShards returns the other shards of which no member has replied to its last poll.
func (m *Member) ListSilentShards() (numbers []int32) {
	current := m.Store.State().Catalog
	for _, number := range current.ShardNumbers() {
		if number != m.Shard && m.isSilent(current.Shard(number)) {
			numbers = append(numbers, int32(number))
		}
	}
	return numbers
}

// pollShards polls the other members of shards that isSelected accepts.
func (m *Member) pollShards(ctx context.Context, shards []catalog.Shard, isSelected func(shard catalog.Shard, name string, record peerRecord) bool) {
	var calls sync.WaitGroup
	shardMembers := m.DescribeOwnShard().Members
	for _, shard := range shards {
		for _, member := range shard.Members {
			if member.Name != m.Name && isSelected(shard, member.Name, m.findRecord(member.Name)) {
				calls.Go(func() { m.pollMember(ctx, shard.Number, member, shardMembers) })
			}
		}
	}
	calls.Wait()
}

// pollMember returns after the member's timeout at the latest, with a failure. The call to another shard continues until
// maxPollTimeout, so that a reply which was only late replaces that failure and lengthens the next timeout.
func (m *Member) pollMember(ctx context.Context, shardNumber int, member catalog.Member, shardMembers []catalog.Member) {
	start, timeout := time.Now(), m.findRecord(member.Name).chooseTimeout()
	callTimeout := maxPollTimeout
	if shardNumber == m.Shard {
		timeout, callTimeout = PollTimeout, PollTimeout
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		callContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
		defer cancel()
		report, _ := m.FetchReport(m.requireActiveShard(callContext, shardNumber), member.PeerAddress) // The report is then empty.
		m.applyPoll(shardNumber, member.Name, start, report, shardMembers)
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	case <-time.After(timeout):
		m.applyPoll(shardNumber, member.Name, start, Report{}, shardMembers)
	}
}

// applyPoll is recordPoll, and acts on what has changed.
func (m *Member) applyPoll(shardNumber int, name string, start time.Time, report Report, shardMembers []catalog.Member) {
	previous, current := m.recordPoll(name, start, report, shardMembers)
	for _, number := range report.GetSilentShards() {
		m.suspectShard(int(number))
	}
	if current.isFailing() && !previous.isFailing() {
		m.suspectShard(shardNumber) // It may have a new leader, or be silent.
	}
	if current.isFailing() != previous.isFailing() || report.Report != nil && (report.State != previous.report.GetState() ||
		report.FeatureVersion != previous.report.GetFeatureVersion() || report.CatalogVersion != m.Store.State().Catalog.Version()) {
		m.SignalChange()
	}
}
