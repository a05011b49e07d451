package catalog

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func newSuspension(endEpoch traffic.Epoch) Join {
	request := newJoin("web", "host", 110, endEpoch)
	request.IsSuspension = true
	return request
}

// newRefusingCatalog returns a catalog whose token is revoked, and has refused the host of newSuspension as record 1.
func newRefusingCatalog(t *testing.T) hostCatalog {
	c := newHostCatalog(t, FeatureVersion)
	c.apply(c.PrepareRevocation(c.joinTokens["hosts"], false))
	c.join(newJoin("web", "host", 110, 0))
	return c
}

func TestSuspensionEndsARefusedRecordUntilTheNextRequest(t *testing.T) {
	c := newRefusingCatalog(t)
	c.join(newSuspension(120))
	c.join(newSuspension(119))
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{109: nil, 110: {2}, 119: {2}, 120: nil})
	c.join(newSuspension(130))
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{110: {3}, 129: {3}, 130: nil})
	c.join(newJoin("web", "host", 140, 0))
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{110: {4}, 199: {4}})

	c.join(newSuspension(150))
	c.createToken("spare", "fra")
	request := newJoin("web", "host", 110, 0)
	request.JoinTokenHash = []byte("spare")
	c.join(request)
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{110: {6}, 199: {6}})
}

func TestSuspensionNeitherEnrollsNorEndsAnEdge(t *testing.T) {
	c := newHostCatalog(t, FeatureVersion)
	c.join(newSuspension(120))
	if c.Edge(1).TokenHash != nil || c.joinTokens["hosts"].JoinCount != 0 {
		t.Errorf("a suspension has enrolled %+v", c.Edge(1))
	}
	c.join(newJoin("web", "host", 110, 0))
	c.join(newSuspension(130))
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{110: {2}, 199: {2}})
}

func TestSuspensionDoesNotUndoAnOperatorsRemoval(t *testing.T) {
	c := newRefusingCatalog(t)
	c.apply(Change{Departures: []Departure{{Edge: 1, EndEpoch: 115}}})
	c.join(newSuspension(120))
	c.join(newJoin("web", "host", 110, 0))
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{114: {1}, 115: nil})
}

func TestResumptionsCountAgainstTheRefusalLimit(t *testing.T) {
	c := newRefusingCatalog(t)
	token := c.joinTokens["hosts"]
	token.RefusalCount = maxRefusalCount - 1
	c.apply(Change{JoinTokens: []JoinToken{token}})
	for range 5 {
		c.join(newSuspension(120))
		c.join(newJoin("web", "host", 110, 0))
	}
	if open := c.ListRefusedHosts(); len(open) != 1 || open[0].Refusal.Host != "further hosts" || open[0].ID != 5 {
		t.Errorf("the open records are %+v, expected record 5 for all further hosts", open)
	}
}
