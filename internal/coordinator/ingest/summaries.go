package ingest

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// correctionTimeout is how long after its epoch a summary waits for a correction of its edge's first epoch.
const correctionTimeout = time.Hour

// admission validates the summaries of this shard's epochs and commits them, whether a stream or another shard has
// brought them. It knows no session.
type admission struct {
	config         *Config
	live, backfill *commitQueue
	// pressure is nil while the disks have ample space.
	pressure    atomic.Pointer[diskPressure]
	deferralLog rate.Sometimes
	// deferredAt is the last time at which a summary was deferred, or nil.
	deferredAt atomic.Pointer[time.Time]
	// refusalMutex protects refusals, which answer the deferred summaries.
	refusalMutex sync.Mutex
	refusals     []func()
}

// submitSummary calls acknowledge now, or after the commit of candidate.
func (a *admission) submitSummary(candidate store.Summary, isLive bool, acknowledge acknowledgeFunc) {
	err := cmp.Or(a.config.Store.State().CheckServed(), a.config.Shards.CheckAcceptsSummaries())
	if err != nil {
		acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, err.Error())
		return
	}
	if err := a.checkSpace(candidate.Epoch, 1, len(candidate.Data)); err != nil {
		a.deferRefusal(func() { acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, err.Error()) })
		return
	}
	var decoded *summary.Summary
	decode := summary.Decode
	if isLive && a.config.ValidateLive != nil {
		decode = a.config.ValidateLive
	}
	parallel.RunLimited(func() { decoded, err = decode(candidate.Data) })
	if err != nil {
		acknowledge(ingestpb.Acknowledgement_OUTCOME_INVALID, err.Error())
		return
	}
	if err := a.checkLayer(decoded); err != nil {
		a.refuseForLayer(candidate, decoded, isLive, err, acknowledge)
		return
	}
	if a.mayEnrollLater(decoded) {
		acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, "the edge is not enrolled in the epoch, and its first epoch may yet be corrected")
	} else if outcome := a.config.Store.FindOutcome(candidate); outcome != 0 {
		acknowledge(describeOutcome(outcome))
	} else if err := a.checkCustomerMap(decoded); err != nil {
		acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, err.Error())
	} else if isLive {
		a.live.submit(candidate, acknowledge)
	} else {
		a.backfill.submit(candidate, acknowledge)
	}
	if isLive {
		a.config.Planner.ObserveSummary(decoded)
	} else {
		a.config.Planner.ObserveBackfill(decoded)
	}
}

// mayEnrollLater reports whether the roster does not expect decoded, and a later catalog may. The edge then keeps
// the summary. The one that precedes an ordinary enrollment counts nothing, since the edge started within its epoch.
func (a *admission) mayEnrollLater(decoded *summary.Summary) bool {
	state := a.config.Store.State()
	if first, _ := state.Catalog.FindEnrollment(decoded.Edge); decoded.Epoch >= first || decoded.Epoch < state.LateCutoff {
		return false
	}
	egress := decoded.SelectDirection(traffic.Egress)
	hasCounts := decoded.Missing == "" || egress != nil && egress.Missing == ""
	_, isUnconfirmed := state.FindUnconfirmedEpoch()
	if !hasCounts || !isUnconfirmed && a.config.Now().Sub(decoded.Epoch.End()) >= correctionTimeout {
		return false
	}
	// No correction extends an edge into the epochs of an earlier one with its name.
	edge := state.Catalog.Edge(decoded.Edge)
	for other := range state.Catalog.ScanRecords(a.config.Shard, decoded.Epoch, decoded.Epoch) {
		if edge != nil && other.Name == edge.Name {
			return false
		}
	}
	return true
}

func describeOutcome(outcome store.Outcome) (ingestpb.Acknowledgement_Outcome, string) {
	switch outcome {
	case store.Accepted:
		return ingestpb.Acknowledgement_OUTCOME_ACCEPTED, ""
	case store.Duplicate:
		return ingestpb.Acknowledgement_OUTCOME_DUPLICATE, ""
	case store.Conflict:
		return ingestpb.Acknowledgement_OUTCOME_CONFLICT, "another summary is stored for this edge and epoch: two processes may share the credential"
	case store.RecordedConflict:
		return ingestpb.Acknowledgement_OUTCOME_CONFLICT, "history has another summary of this edge and epoch, which stays counted: two processes may share the credential"
	case store.Expired:
		return ingestpb.Acknowledgement_OUTCOME_EXPIRED, "the epoch no longer accepts summaries"
	case store.NotEnrolled:
		return ingestpb.Acknowledgement_OUTCOME_EXPIRED, "the edge was not enrolled in the epoch"
	case store.NotOwned:
		return ingestpb.Acknowledgement_OUTCOME_RETRY, "the edge's region is moving to another shard, or a change of the edge waits for the first shard"
	default:
		return ingestpb.Acknowledgement_OUTCOME_RETRY, "the store is full of late summaries that history has yet to record"
	}
}
