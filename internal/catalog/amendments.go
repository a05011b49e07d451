package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Amendments has, for each edge, the epochs whose summaries it has found afterwards to be possibly wrong.
// They need feature version 4. See journal/netflow.md.
type Amendments map[traffic.EdgeID]traffic.EpochSpans

// Amendments returns those that Prune has not deleted.
func (c *Catalog) Amendments() Amendments { return c.amendments }

// PrepareAmendment returns the change that adds spans to the amendments of an edge. It omits those that the catalog has, or has pruned.
func (c *Catalog) PrepareAmendment(id traffic.EdgeID, spans traffic.EpochSpans) (change Change, _ error) {
	if c.FeatureVersion() < FourthFeatureVersion {
		return change, fmt.Errorf("%w: an amendment needs feature version %d, and the cluster has %d; upgrade every coordinator", ErrConflict, FourthFeatureVersion, c.FeatureVersion())
	}
	added := slices.DeleteFunc(slices.Clone(spans.Prune(c.prunedEpoch)), func(span traffic.EpochSpan) bool {
		return c.amendments[id].CountEpochs(span) == int(span.End-span.First)
	})
	if len(added) > 0 {
		change.Amendments = Amendments{id: added}
	}
	return change, nil
}

func (c *Catalog) applyAmendments(change Change) {
	if len(change.Amendments) == 0 {
		return
	}
	amendments := Amendments{}
	maps.Copy(amendments, c.amendments)
	for id, spans := range change.Amendments {
		amendments[id] = amendments[id].Add(spans...)
	}
	c.amendments = amendments
}

// prune returns the spans that end after horizon, or nil if there is none.
func (a Amendments) prune(horizon traffic.Epoch) Amendments {
	remaining := Amendments{}
	for id, spans := range a {
		if spans = spans.Prune(horizon); len(spans) > 0 {
			remaining[id] = spans
		}
	}
	if len(remaining) == 0 {
		return nil
	}
	return remaining
}
