//go:build linux

package faults

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// probePort is the key whose estimate is read from every sent summary, and compared with answers.
const probePort = 443

// edgeEvent is a sent summary if Sent is set, an acknowledgement if Outcome is set, a reply to a pull if IsThinned
// is set, a joining host's traffic if Traffic is set, and otherwise a measurement.
type edgeEvent struct {
	Time  time.Time
	Edge  traffic.EdgeID
	Epoch traffic.Epoch
	// Spool names the host's spool directory. The name changes when a fault alters the directory.
	Spool string       `json:",omitempty"`
	Sent  *sentSummary `json:",omitempty"`
	// SentEgress accompanies Sent, which describes ingress, if the summary has egress.
	SentEgress *sentSummary `json:",omitempty"`
	// IsFeed states that Sent describes the record of a feed. SiteShare is set instead by a relay, for each member of a bundle.
	IsFeed    bool     `json:",omitempty"`
	SiteShare *float64 `json:",omitempty"`
	// StoredDigest is that of the summary which a new leader says it has, or of a bundle's member. ProtocolDigest accompanies Sent, and has the same hash function.
	StoredDigest, ProtocolDigest uint64 `json:",omitempty"`
	// Direction is that of a measurement or a reply.
	Direction traffic.Direction `json:",omitempty"`
	// IsThinned states that a reply counted the epoch at a lower rate than its summary.
	IsThinned bool                             `json:",omitempty"`
	Traffic   *trafficWindow                   `json:",omitempty"`
	Samples   probeSamples                     `json:",omitzero"`
	Outcome   ingestpb.Acknowledgement_Outcome `json:",omitempty"`
	// IsFirstCounted is set if a conflict states that the stored summary stays counted.
	IsFirstCounted bool      `json:",omitempty"`
	Probabilities  []float64 `json:",omitempty"`
	// CustomerMap is the number of prefixes in the map that a measurement used, and Lost what its input dropped.
	CustomerMap string         `json:",omitempty"`
	Lost        workload.Count `json:",omitzero"`
	// RecountedMap is the number of prefixes in the map under which the edge has sealed the epoch again. Its samples keep CustomerMap.
	RecountedMap string `json:",omitempty"`
	// IsPreviousSealed states that this process has measured the previous epoch, and has had time to spool it.
	IsPreviousSealed bool `json:",omitempty"`
}

type sentSummary struct {
	Digest                    uint64
	Missing                   traffic.Reason
	Probability               float64
	PacketCount, SampledCount uint64
	ProbeEstimate             float64
	HasKeyList                bool `json:",omitempty"`
}

// probeSamples counts the samples of probePort that an input gave its meter: all, and those of at most maxProbeLength bytes.
type probeSamples struct{ Count, ShortCount uint64 }

// selectEvents returns the events that concern direction, with Sent describing that direction.
func selectEvents(events []edgeEvent, direction traffic.Direction) (selected []edgeEvent) {
	for _, event := range events {
		if event.Sent != nil && direction == traffic.Egress {
			event.Sent = cmp.Or(event.SentEgress, &sentSummary{Digest: event.Sent.Digest, Missing: traffic.ReasonDirectionNotCounted})
		}
		if event.SentEgress = nil; event.Sent != nil || event.Outcome != 0 || event.RecountedMap != "" || event.Direction == direction {
			selected = append(selected, event)
		}
	}
	return selected
}

// exchange is a request of an API client and its result.
type exchange struct {
	coordinator string
	start, end  time.Time
	request     query.Request
	// step is set for a series. The result is one of answer, series and err.
	step   time.Duration
	answer *query.Answer
	series *api.Series
	err    error
}

type summaryID struct {
	edge  traffic.EdgeID
	epoch traffic.Epoch
}

// clockLead states that two clocks of a shard were ahead by offset from start to end.
type clockLead struct {
	start, end time.Time
	offset     time.Duration
}

// record is everything that the edges and clients of a cluster have sent and received.
type record struct {
	mutex     sync.Mutex
	events    map[summaryID][]edgeEvent
	exchanges []exchange
	// siteShares has the relays' events.
	siteShares []edgeEvent
	// contractWrites is indexed by the version that each call sent.
	contractWrites, contractReads []contractCall
	// gapsByCoverage lets answers with the same missing edges share one list.
	gapsByCoverage map[string][]query.Gap
	// faultStarts is by the fault's name.
	faultStarts map[string][]time.Time
	// clusterFaults has the start and end of each finished fault that affects coordinators or their links.
	clusterFaults [][2]time.Time
	// edgeIndexes is by the ID that the cluster gave an edge. An event has the workload's ID instead.
	edgeIndexes map[traffic.EdgeID]int
	// regionChanges and isRemoved are by edge index. isRemoved is set before the call.
	regionChanges map[int][]catalogChange
	isRemoved     map[int]bool
	regionMoves   []regionMove
	clockLeads    []clockLead
	// In twoClockSkews, two coordinators' clocks were wrong. In forwardSkews, at least one was ahead.
	twoClockSkews, forwardSkews clockSkews
	// joins is by edge index.
	joins map[int]*joinedEdge

	// One injector writes the fields below, and the checker reads them after it has ended.

	mapChanges []catalogChange
	rollbacks  []rollback
}

func newRecord() *record {
	return &record{
		events: map[summaryID][]edgeEvent{}, gapsByCoverage: map[string][]query.Gap{}, faultStarts: map[string][]time.Time{},
		edgeIndexes: map[traffic.EdgeID]int{}, regionChanges: map[int][]catalogChange{}, isRemoved: map[int]bool{}, joins: map[int]*joinedEdge{},
	}
}

// addEvent records an event of host. A joining host has one edge, whose ID is known only from its events.
func (r *record) addEvent(event edgeEvent, host *edgeHostConfig) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if event.Traffic != nil {
		r.joins[host.Slice].trafficWindow = *event.Traffic
		return
	}
	if host.JoinTokenFile != "" {
		r.edgeIndexes[event.Edge] = host.Slice
	}
	event.Edge = traffic.EdgeID(r.edgeIndexes[event.Edge] + 1)
	id := summaryID{event.Edge, event.Epoch}
	if event.SiteShare != nil {
		r.siteShares = append(r.siteShares, event)
		return
	}
	if event.StoredDigest != 0 {
		// It acknowledges only a summary with that digest, from the same spool. The edge must still send any other.
		var lastDigest uint64
		for _, earlier := range r.events[id] {
			if earlier.Sent != nil && earlier.Spool == event.Spool {
				lastDigest = earlier.ProtocolDigest
			}
		}
		if lastDigest != event.StoredDigest {
			return
		}
		event.Outcome = cmp.Or(event.Outcome, ingestpb.Acknowledgement_OUTCOME_DUPLICATE)
	}
	r.events[id] = append(r.events[id], event)
}

func (r *record) addExchange(added exchange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if added.answer != nil {
		coverage := &added.answer.Coverage
		if gaps := r.gapsByCoverage[coverage.CoveredIDs]; slices.Equal(gaps, coverage.Missing) {
			coverage.Missing = gaps
		}
		r.gapsByCoverage[coverage.CoveredIDs] = coverage.Missing
	}
	r.exchanges = append(r.exchanges, added)
}

func (r *record) addFault(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faultStarts[name] = append(r.faultStarts[name], time.Now())
}

// addClusterFault records a fault that ends now.
func (r *record) addClusterFault(start time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clusterFaults = append(r.clusterFaults, [2]time.Time{start, time.Now()})
}

// isStored reports whether the event states that a majority holds a summary of its edge and epoch.
func (e edgeEvent) isStored() bool {
	return e.Outcome == ingestpb.Acknowledgement_OUTCOME_ACCEPTED || e.Outcome == ingestpb.Acknowledgement_OUTCOME_DUPLICATE ||
		e.Outcome == ingestpb.Acknowledgement_OUTCOME_CONFLICT
}
