package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// maxJoinDelay exceeds the time from a host's reading of its clock until a coordinator reads the request.
	maxJoinDelay = 5 * time.Second
	// MaxBackdating limits how long before an operator's correction, or before the creation of its
	// join token, an edge can be expected. History has no hours before that.
	MaxBackdating = 31 * 24 * time.Hour
)

// ErrEdgeRemoved indicates a repeated join whose edge has left or was removed. It wraps ErrJoinRefused.
var ErrEdgeRemoved = fmt.Errorf("%w: the edge has left or was removed, and its credential is revoked", ErrJoinRefused)

// Join is a host's request to enroll itself.
type Join struct {
	JoinTokenHash []byte `json:"join_token_hash"`
	Name          string `json:"name"`
	// TokenHash is that of the credential that the host has stored. It identifies the host.
	TokenHash []byte `json:"token_hash"`
	// FirstEpoch is the epoch in which the host first tried to join.
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	// EndEpoch, unless 0, is the first epoch after the host's traffic: it has shut down before it could join.
	EndEpoch traffic.Epoch `json:"end_epoch,omitempty"`
	// HostID is not secret, and identifies the host during one boot. A host that cannot store a credential
	// has it as its TokenHash too, and is refused.
	HostID []byte `json:"host_id,omitempty"`
	// Loads becomes Edge.StatedLoads.
	Loads []traffic.EpochLoad `json:"loads,omitempty"`
	// LostEdgeID is the ID of an earlier join that a recovery has lost. The edge retains it if it is unused.
	LostEdgeID traffic.EdgeID `json:"lost_edge_id,omitempty"`
	// Receipt is set only by AttachReceipt.
	Receipt *JoinReceipt `json:"receipt,omitempty"`
}

// LacksCredential reports whether the host could not store a credential, and asks only to be expected.
func (j Join) LacksCredential() bool { return len(j.HostID) > 0 && bytes.Equal(j.HostID, j.TokenHash) }

// JoinStart is what a host states about its first attempt to join.
type JoinStart struct {
	// Epoch is from the host's wall clock, which may be wrong.
	Epoch traffic.Epoch
	// Age is the time since then on the host's monotonic clock. It is a lower bound unless IsAgeExact.
	Age        time.Duration
	IsAgeExact bool
}

// DateJoin returns the FirstEpoch of a join that a coordinator receives at now, when the earliest clock of its shard reads
// earliestClock. The host's epoch is used if the age confirms it on any of those clocks, so that the host's first
// summary is expected, or if it is all that is known.
func (t JoinToken) DateJoin(start JoinStart, now, earliestClock time.Time) traffic.Epoch {
	age := max(start.Age, 0)
	latest := now.Add(-age)
	earliest := t.findEarliestEpoch().Start()
	if start.IsAgeExact {
		earliest = earliestClock.Add(-age - maxJoinDelay)
	}
	if start.Epoch < traffic.EpochAt(earliest) || start.Epoch > traffic.EpochAt(latest.Add(traffic.ClockTolerance)) {
		start.Epoch = traffic.EpochAt(latest.Add(-traffic.ClockTolerance))
	}
	return max(start.Epoch, t.findEarliestEpoch())
}

// findJoinedEdge returns the record that request has enrolled, or nil.
func (c *Catalog) findJoinedEdge(request Join) *Edge {
	if edge := c.FindEdge(request.Name); edge != nil && bytes.Equal(edge.TokenHash, request.TokenHash) {
		return edge
	}
	return nil
}

// LacksJoin reports whether request has an authentic token, and tells of a host, or of an earlier start or an end, that the roster lacks.
func (c *Catalog) LacksJoin(request Join) bool {
	token, err := c.ResolveJoinToken(request)
	return err == nil && !c.PrepareRefusal(request, token, "").IsEmpty()
}

// prepareRepetition returns the change that gives edge, the record of the host of request, its end and an
// earlier start. A request that was delayed has dated the host late. One without an end does not alter an ended record.
func (c *Catalog) prepareRepetition(request Join, edge *Edge) Change {
	var change Change
	if !c.IsRevoked(edge) {
		change.Departures = request.listDepartures(edge)
	}
	first, _ := c.FindEnrollment(edge.ID)
	// The store resolves pending joins with LacksJoin, so a log of an earlier feature version must replay without the arrival.
	if request.FirstEpoch < first && (!c.IsRevoked(edge) || request.EndEpoch != 0) && c.FeatureVersion() >= ThirdFeatureVersion {
		change.Arrivals = []Arrival{{Edge: edge.ID, FirstEpoch: request.FirstEpoch}}
	}
	return change
}

// listDepartures returns the Departures that give edge the EndEpoch of j.
func (j Join) listDepartures(edge *Edge) []Departure {
	if j.EndEpoch == 0 {
		return nil
	}
	return []Departure{{Edge: edge.ID, EndEpoch: j.EndEpoch}}
}

// PrepareJoin returns the change that enrolls the host at now, and counts it against its token in
// the same step. A repeated request enrolls nothing, and succeeds even if the token is no longer usable.
func (c *Catalog) PrepareJoin(request Join, now time.Time) (Change, error) {
	token, err := c.ResolveJoinToken(request)
	if err != nil {
		return Change{}, err
	}
	if joined := c.findJoinedEdge(request); joined != nil && c.IsRevoked(joined) {
		return Change{}, ErrEdgeRemoved
	} else if joined != nil {
		return c.prepareRepetition(request, joined), nil
	}
	if request.LacksCredential() {
		return Change{}, fmt.Errorf("%w: the host cannot store a credential in its data directory", ErrJoinRefused)
	}
	if err := token.CheckUsable(now); err != nil && !c.provesLostJoin(request) {
		return Change{}, err
	}
	if err := checkNewName(request.Name); err != nil {
		return Change{}, fmt.Errorf("%w: %w", ErrJoinRefused, err)
	}
	if previous := c.FindEdge(request.Name); previous != nil && !c.IsRevoked(previous) {
		return Change{}, fmt.Errorf("%w: another edge is enrolled as %q; choose another name, or remove that edge", ErrJoinRefused, request.Name)
	}
	if labels, isChanged := c.mergeTokenLabels(request.Name, token); isChanged && len(labels) > traffic.MaxLabelCount {
		return Change{}, fmt.Errorf("%w: %q would have %d labels with those of the token, and the limit is %d; remove some of the name's labels",
			ErrJoinRefused, request.Name, len(labels), traffic.MaxLabelCount)
	}
	request.FirstEpoch = min(request.FirstEpoch, traffic.EpochAt(now.Add(traffic.ClockTolerance)))
	change := c.prepareHost(request, token, Edge{Edge: traffic.Edge{Name: request.Name}, TokenHash: request.TokenHash})
	change.UsedJoinToken = token.Name
	if _, isListed := c.joinTokens[token.Name]; !isListed {
		change.JoinTokens = []JoinToken{token}
	}
	c.replaceRefusal(request, &change)
	// The edge does not know of the failed starts, and may declare that the host had no traffic
	// before it counts. A declared start takes at most 5 s, and so can end in the epoch after its first.
	if failed := c.findRefusedHost(request.HostID); failed != nil && !failed.IsRemoved() {
		c.endRefusal(failed, request.FirstEpoch+2, &change)
	}
	return change, nil
}

// prepareHost returns the change that adds edge with the dates of request and the limits of token.
func (c *Catalog) prepareHost(request Join, token JoinToken, edge Edge) Change {
	edge.ID = c.nextEdgeID
	if edge.Refusal == nil && (c.MayBeLost(request.LostEdgeID) || c.provesLostJoin(request)) {
		edge.ID = request.LostEdgeID
	}
	edge.Region = token.Region
	edge.PeakPacketRate = token.PeakPacketRate
	edge.StatedLoads = request.Loads
	edge.FirstEpoch = request.FirstEpoch
	edge.EndEpoch = noEndEpoch
	change := Change{AddedEdges: []Edge{edge}, Departures: request.listDepartures(&edge)}
	regionShards := maps.Clone(c.regionShards)
	if _, isPlaced := regionShards[token.Region]; !isPlaced && request.Receipt != nil && token.Shard != nil {
		regionShards[token.Region] = *token.Shard
	}
	c.assignShards(change.AddedEdges, regionShards)
	return c.reserveLostIDs(change)
}
