package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A host that is refused with an authentic token carries traffic that nobody counts. It gets a
// record without a credential, and so is missing like any silent edge. See journal/unknown-hosts.md.

// maxRefusalCount limits the records that one token's refused hosts add. One more stands for all further hosts.
const maxRefusalCount = 1000

// Refusal describes the host of a record that has no credential.
type Refusal struct {
	// Host is the name that the host asked for, if that is valid.
	Host string `json:"host"`
	// TokenHash is that of Join.
	TokenHash []byte `json:"token_hash"`
	// JoinToken is the token's name.
	JoinToken string `json:"join_token"`
	Cause     string `json:"cause"`
}

// findRefusedHost returns the record of the refused host that has tokenHash, or nil.
func (r *roster) findRefusedHost(tokenHash []byte) *Edge {
	if id, exists := r.refusedIDs[string(tokenHash)]; exists {
		return r.Edge(id)
	}
	return nil
}

// ListRefusedHosts returns the records of refused hosts that have no end, by ascending ID.
func (r *roster) ListRefusedHosts() (edges []*Edge) {
	for _, id := range slices.Sorted(maps.Values(r.refusedIDs)) {
		if edge := r.Edge(id); !edge.IsRemoved() {
			edges = append(edges, edge)
		}
	}
	return edges
}

// listRefusalsOf returns the refused hosts that asked for name, and that follow the end and the last change of previous, which may be nil.
func (r *roster) listRefusalsOf(name string, previous *Edge) (edges []*Edge) {
	for _, id := range slices.Sorted(maps.Values(r.refusedIDs)) {
		if edge := r.Edge(id); edge.Refusal.Host == name && (previous == nil || edge.version > previous.version && edge.FirstEpoch >= previous.EndEpoch) {
			edges = append(edges, edge)
		}
	}
	return edges
}

// indexRefusal makes refusedIDs list edge, unless it is erased or its host has a newer record.
func (r *roster) indexRefusal(edge *Edge) {
	if edge.Refusal == nil {
		return
	}
	key := string(edge.Refusal.TokenHash)
	r.refusedIDs = maps.Clone(r.refusedIDs)
	if edge.FirstEpoch < edge.EndEpoch {
		r.refusedIDs[key] = max(r.refusedIDs[key], edge.ID)
	} else if r.refusedIDs[key] == edge.ID {
		delete(r.refusedIDs, key)
	}
}

// PrepareRefusal returns the change that records the host of request, which PrepareJoin has refused
// for cause. A leaked token adds no host, and one with a credential that an operator has removed stays removed.
func (c *Catalog) PrepareRefusal(request Join, token JoinToken, cause string) Change {
	if joined := c.findJoinedEdge(request); joined != nil {
		return c.prepareRepetition(request, joined)
	}
	if token.IsLeaked() {
		return Change{}
	}
	refused := c.findRefusedHost(request.TokenHash)
	// The host has joined or was removed since that record, and a start of the same boot has failed again.
	if refused != nil && request.LacksCredential() && refused.EndEpoch <= request.FirstEpoch {
		refused = nil
	}
	if token.RefusalCount >= maxRefusalCount && refused == nil {
		request = Join{Name: "further hosts", TokenHash: token.TokenHash, FirstEpoch: request.FirstEpoch}
		refused = c.findRefusedHost(request.TokenHash)
		// A removal of this record does not apply to the hosts that start after it. See prepareRepetition for the version.
		if refused != nil && refused.EndEpoch <= request.FirstEpoch && c.FeatureVersion() >= ThirdFeatureVersion {
			refused = nil
		}
	}
	if refused != nil {
		return c.prepareRepetition(request, refused)
	}
	if CheckName("edge", request.Name) != nil {
		request.Name = "invalid name"
	}
	edge := Edge{Refusal: &Refusal{Host: request.Name, TokenHash: request.TokenHash, JoinToken: token.Name, Cause: cause}}
	edge.Name = formatRefusedName(request)
	change := c.prepareHost(request, token, edge)
	token.RefusalCount++
	change.JoinTokens = []JoinToken{token}
	return change
}

// replaceRefusal makes the edge that change enrolls take over from the record of request's earlier refusal.
func (c *Catalog) replaceRefusal(request Join, change *Change) {
	refused := c.findRefusedHost(request.TokenHash)
	if refused == nil {
		return
	}
	edge := &change.AddedEdges[0]
	if refused.IsRemoved() {
		edge.FirstEpoch = max(edge.FirstEpoch, refused.EndEpoch)
		return
	}
	c.absorbRefusal(refused, edge, change)
}

// ReplaceRefusals returns the change that enrolls added, a result of PrepareEnrollment. A recovery can have lost the join
// that followed a refusal, and a host that an operator then enrolls with its credential never repeats that join.
func (c *Catalog) ReplaceRefusals(added []Edge) Change {
	change := Change{AddedEdges: added}
	for index := range added {
		if refused := c.findRefusedHost(added[index].TokenHash); refused != nil && !refused.IsRemoved() {
			c.absorbRefusal(refused, &added[index], &change)
		}
	}
	return c.reserveLostIDs(change)
}

// absorbRefusal makes change erase the record of refused, and gives its epochs to edge, which change adds.
func (c *Catalog) absorbRefusal(refused, edge *Edge, change *Change) {
	firstEpoch, _ := c.FindEnrollment(refused.ID)
	edge.FirstEpoch = min(cmp.Or(edge.FirstEpoch, firstEpoch), firstEpoch)
	c.endRefusal(refused, 0, change)
}

// endRefusal makes change end the record of refused, whose host has joined, at endEpoch.
func (c *Catalog) endRefusal(refused *Edge, endEpoch traffic.Epoch, change *Change) {
	change.Departures = append(change.Departures, Departure{Edge: refused.ID, EndEpoch: endEpoch})
	if index := slices.IndexFunc(change.JoinTokens, func(token JoinToken) bool { return token.Name == refused.Refusal.JoinToken }); index >= 0 {
		change.JoinTokens[index].RefusalCount--
	} else if token, exists := c.joinTokens[refused.Refusal.JoinToken]; exists {
		token.RefusalCount--
		change.JoinTokens = append(change.JoinTokens, token)
	}
}
