// Package uplink delivers an edge's spooled summaries to its shard, and receives
// plans and configuration. It keeps a stream open to every coordinator, so that it
// follows a new leader as soon as that leader announces itself.
package uplink

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/querypb"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// Spool is the part of spool.Spool that an Uplink uses. The Uplink does not modify a result.
type Spool interface {
	ListSendableEpochs() []traffic.Epoch
	HasHeld() bool
	Read(traffic.Epoch) ([]byte, error)
	Acknowledge(traffic.Epoch, spool.Receipt) error
	SelectRefill(isLost func(spool.Receipt) bool) (refillCount int)
	IsRetained(traffic.Epoch) bool
	Resolve(traffic.Epoch) error
	Unseal(traffic.Epoch) error
}

// Config holds an Uplink's dependencies. The callbacks must not block or call the Uplink.
type Config struct {
	Credential      credential.Credential
	Spool           Spool
	OnPlan          func(direction traffic.Direction, encoded []byte)
	OnListUpdate    func(direction traffic.Direction, encoded []byte)
	OnConfiguration func(*ingestpb.Configuration)
	// OnStandingQueries receives each change of the leader's queries, which may be nil.
	OnStandingQueries func(*querypb.StandingQueries)
	// OnRowPlans, unless nil, receives the leader's plans of sample rows.
	OnRowPlans func(*rowpb.Plans)
	// OnRefusal reports a summary that will never be stored, before it leaves the spool.
	OnRefusal func(epoch traffic.Epoch, reason string)
	// OnRemoval, unless nil, reports each refusal of the credential of an edge that the roster no longer has.
	OnRemoval func(traffic.EdgeID, credential.Removal)
	// OnPull has respond called at most once. Unlike the others, it may do that before it returns.
	OnPull func(request *querypb.PullRequest, respond func(*querypb.PullReply))
	// ReleaseSummaries is called while the spool holds summaries and a coordinator has stated its time. It may block.
	ReleaseSummaries func(Clocks)
	// ListPeakLoads, unless nil, returns what each new leader is told.
	ListPeakLoads func() []*ingestpb.PeakLoad
	// ReadShardCount, unless nil, returns the number of shards in the edge's configuration.
	ReadShardCount func() uint32
	// Now reads the edge's wall clock.
	Now     func() time.Time
	Dial    DialFunc
	Logger  *slog.Logger
	Metrics *Metrics
}

// Uplink is safe for concurrent use.
type Uplink struct {
	config    Config
	tlsConfig *tls.Config
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	// credential starts as config.Credential. Its token is read again after each refusal.
	credential atomic.Pointer[credential.Credential]
	// dialPhase is the time after a boundary at which the edge makes the dials that can wait.
	dialPhase time.Duration
	// probeOffset is that of every link.
	probeOffset traffic.Epoch
	// leaderLosses is signaled when leader becomes nil.
	leaderLosses chan struct{}
	relayLog     rate.Sometimes
	// activations is the last argument of selectRefill, or nil before the first.
	activations atomic.Pointer[[]*ingestpb.Activation]

	// mutex protects the fields below and the mutable fields of every link.
	mutex sync.Mutex
	links []*link
	// addresses is the argument of SetAddresses, or the credential's list.
	addresses []string
	lookup    lookupState
	relays    relayState
	// leader is the link that announced leadership in the highest term, or nil.
	leader *link
	// ledSince is when leader was last set after it had been nil.
	ledSince time.Time
	delivery delivery
	// standingQueries were last passed to OnStandingQueries.
	standingQueries *querypb.StandingQueries
	reports         standing.Log
}

// Start connects to the credential's coordinators in the background.
func Start(config Config) (*Uplink, error) {
	tlsConfig, err := pki.NewClientConfig([]byte(config.Credential.Authority))
	if err != nil {
		return nil, err
	}
	u := &Uplink{config: config, tlsConfig: tlsConfig, dialPhase: drawDialPhase(), reports: standing.Log{MaxBytes: maxRetainedReportBytes}}
	u.probeOffset, u.leaderLosses = rand.N(probeEpochCount), make(chan struct{}, 1)
	u.credential.Store(&config.Credential)
	u.relayLog.Interval = time.Minute
	u.ctx, u.cancel = context.WithCancel(context.Background())
	u.SetAddresses(nil)
	u.workers.Go(u.runLookups)
	return u, nil
}

// Close ends every stream and waits for the Uplink's goroutines.
func (u *Uplink) Close() {
	u.cancel()
	u.workers.Wait()
}

// SetCredential makes the uplink report as another edge of the cluster, to that edge's coordinators. It must precede Close.
func (u *Uplink) SetCredential(replacement credential.Credential) {
	u.credential.Store(&replacement)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	// New links dial at once, while the refused ones would wait.
	for _, addresses := range [][]string{nil, replacement.Coordinators} {
		u.addresses = addresses
		u.updateLinks()
	}
}

// SetAddresses replaces the coordinators' addresses. An empty list selects the credential's.
func (u *Uplink) SetAddresses(addresses []string) {
	if len(addresses) == 0 {
		addresses = u.credential.Load().Coordinators
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.addresses = addresses
	u.updateLinks()
}

// updateLinks keeps a link to each of u.addresses and u.lookup.found, and to each address that a coordinator
// at one of the former has announced. u.mutex must be held.
func (u *Uplink) updateLinks() {
	addresses := slices.Concat(u.addresses, u.lookup.found)
	for _, l := range u.links {
		if slices.Contains(u.addresses, l.address) {
			addresses = append(addresses, l.announcedAddresses...)
		}
	}
	u.links = slices.DeleteFunc(u.links, func(l *link) bool {
		isRemoved := !slices.Contains(addresses, l.address)
		if isRemoved {
			l.cancel()
		}
		return isRemoved
	})
	for _, address := range addresses {
		if !slices.ContainsFunc(u.links, func(l *link) bool { return l.address == address }) {
			ctx, cancel := context.WithCancel(u.ctx)
			added := &link{address: address, ctx: ctx, cancel: cancel, probeOffset: u.probeOffset, wakeup: make(chan struct{}, 1)}
			u.links = append(u.links, added)
			u.workers.Go(func() { u.runLink(ctx, added) })
		}
	}
}

// NotifySealed states that the spool has a new summary.
func (u *Uplink) NotifySealed() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.leader == nil {
		u.probeLinks()
		return
	}
	u.delivery.requestedCount = 0 // restates any backlog once per epoch
	u.leader.wake()
}

// HasLeader reports whether the edge has a leader, and Config.OnConfiguration has had what that has sent.
func (u *Uplink) HasLeader() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.leader != nil && !u.leader.isConfiguring
}

// SendHint reports the edge's recent packets per second to the leader, if there is one.
func (u *Uplink) SendHint(direction traffic.Direction, packetRate float64) {
	u.queueHint(direction, &ingestpb.LoadHint{PacketRate: packetRate})
}

// SendStartHint asks the leader, if there is one, for the first plan of a declared start.
func (u *Uplink) SendStartHint(direction traffic.Direction) {
	u.queueHint(direction, &ingestpb.LoadHint{IsDeclaredStart: true})
}

func (u *Uplink) queueHint(direction traffic.Direction, hint *ingestpb.LoadHint) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.leader != nil {
		u.delivery.hints[direction] = hint
		u.leader.wake()
	}
}

// ProbeClocks asks every coordinator for its time again.
func (u *Uplink) ProbeClocks() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.probeLinks()
}

// probeLinks makes every stream send, which exposes those whose coordinator has restarted. A link whose stream has failed dials.
func (u *Uplink) probeLinks() {
	for _, l := range u.links {
		l.isProbeRequested = true
		l.wake()
	}
}

// isSuperseded reports whether another coordinator leads the shard of l in a higher term. The announced
// term alone does not show that, since it is 0 for an edge whose region has moved.
func (u *Uplink) isSuperseded(l *link) bool {
	return l.leadership.GetShardTerm() > 0 && slices.ContainsFunc(u.links, func(other *link) bool {
		return other.leadership.GetIsLeader() && other.leadership.Shard == l.leadership.Shard && other.leadership.ShardTerm > l.leadership.ShardTerm
	})
}

// selectLeader follows the highest announced term. A change restarts delivery.
func (u *Uplink) selectLeader() {
	var leader *link
	for _, l := range u.links {
		if l.leadership.GetIsLeader() && !u.isSuperseded(l) && (leader == nil || l.leadership.GetTerm() > leader.leadership.GetTerm()) {
			leader = l
		}
	}
	if leader == u.leader && (leader == nil || leader.leadership.GetTerm() == u.delivery.term) {
		return
	}
	if u.leader == nil {
		u.ledSince = time.Now()
	}
	u.leader = leader
	u.delivery = delivery{}
	if leader != nil {
		u.delivery = delivery{term: leader.leadership.GetTerm(), resendAt: map[traffic.Epoch]time.Time{}}
		leader.wake()
	} else {
		wait.SendSignal(u.leaderLosses)
		for _, l := range u.links {
			l.wake() // for waitForDialPhase
		}
	}
	u.applyStandingQueries()
}

// handleMessage accepts credits, configurations, plans and key lists from the leader only. It
// calls Config's callbacks without u.mutex.
func (u *Uplink) handleMessage(l *link, message *ingestpb.CoordinatorMessage) {
	// Such a coordinator would refuse some valid summaries, and the edge would then delete them.
	if leadership := message.GetLeadership(); leadership.GetTerm() > 0 && leadership.GetShardTerm() == 0 {
		u.config.Logger.Error("the coordinator runs a release before 94e35a2e; summaries stay spooled until it is upgraded", "address", l.address)
		message.Leadership = &ingestpb.Leadership{}
	}
	// This precedes the change of leader, which would send the summary again.
	if stored := message.GetStoredSummary(); stored != nil {
		u.handleStoredSummary(l, stored)
	}
	u.mutex.Lock()
	l.awaitingSince = time.Time{}
	l.isConfiguring = message.GetConfiguration() != nil
	wasLeader := l == u.leader
	if reply := message.GetClockReply(); reply != nil {
		l.recordClock(reply)
		if u.leader != nil && u.config.Spool.HasHeld() {
			u.leader.wake()
		}
	}
	if message.GetStandingQueries() != nil {
		l.standingQueries = message.GetStandingQueries()
		u.applyStandingQueries()
	}
	if message.GetLeadership() != nil {
		l.leadership = message.GetLeadership()
		u.selectLeader()
	}
	l.relayList = cmp.Or(message.GetRelays(), l.relayList)
	u.applyRelayList(l)
	if addresses := message.GetCoordinatorAddresses(); len(addresses) > 0 {
		l.announcedAddresses = addresses
		u.updateLinks()
	} else if message.GetConfiguration() != nil {
		l.announcedAddresses = nil
	}
	isLeader := l == u.leader
	if isLeader {
		u.delivery.creditCount += int(message.GetCreditCount())
		u.delivery.requestedCount = max(0, u.delivery.requestedCount-int(message.GetCreditCount()))
	}
	u.mutex.Unlock()

	// An acknowledgement from a deposed leader is still true of its activation.
	for _, acknowledgement := range message.GetAcknowledgements() {
		u.handleAcknowledgement(l, acknowledgement)
	}
	if reply := message.GetClockReply(); reply != nil {
		u.handleFeedCheck(l, reply)
	}
	if configuration := message.GetConfiguration(); isLeader && configuration != nil {
		u.selectRefill(configuration.GetActivations())
	}
	// A shard that learns late of a move sends the new shard's addresses with term 0, and another old shard may then lead.
	if (isLeader || wasLeader) && message.GetConfiguration() != nil {
		u.config.OnConfiguration(message.GetConfiguration())
	}
	if message.GetConfiguration() != nil {
		u.mutex.Lock()
		l.isConfiguring = false
		u.mutex.Unlock()
	}
	for direction, plan := range [...][]byte{traffic.Ingress: message.GetPlan(), traffic.Egress: message.GetEgressPlan()} {
		if isLeader && len(plan) > 0 {
			u.config.OnPlan(traffic.Direction(direction), plan)
		}
	}
	for direction, update := range [...][]byte{traffic.Ingress: message.GetKeyListUpdate(), traffic.Egress: message.GetEgressKeyListUpdate()} {
		if isLeader && len(update) > 0 {
			u.config.OnListUpdate(traffic.Direction(direction), update)
		}
	}
	if plans := message.GetRowPlans(); isLeader && plans != nil && u.config.OnRowPlans != nil {
		u.config.OnRowPlans(plans)
	}
	u.submitPulls(l, message.GetPulls())
	l.wake()
}
