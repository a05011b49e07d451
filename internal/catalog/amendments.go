package catalog

import (
	"fmt"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Amendments has, for each edge, the epochs whose summaries it has found afterwards to be possibly wrong.
// They need feature version 4. See journal/netflow.md.
type Amendments = traffic.EdgeSpans

// Amendments returns those that Prune has not deleted.
func (c *Catalog) Amendments() Amendments { return c.amendments }

// PrepareAmendment returns the change that adds spans to the amendments of an edge. It omits those that the catalog has, or has pruned.
func (c *Catalog) PrepareAmendment(id traffic.EdgeID, spans traffic.EpochSpans) (change Change, _ error) {
	if c.FeatureVersion() < FourthFeatureVersion {
		return change, fmt.Errorf("%w: an amendment needs feature version %d, and the cluster has %d; upgrade every coordinator", ErrConflict, FourthFeatureVersion, c.FeatureVersion())
	}
	if c.FeatureVersion() < FifthFeatureVersion {
		spans = spans.ClearLosses()
	}
	if added := c.ListNewSpans(id, spans); len(added) > 0 {
		change.Amendments = Amendments{id: added}
	}
	return change, nil
}

// ListNewSpans returns those of spans that the catalog neither has for an edge nor has pruned.
func (c *Catalog) ListNewSpans(id traffic.EdgeID, spans traffic.EpochSpans) traffic.EpochSpans {
	return spans.Prune(c.prunedEpoch).DeleteContained(c.amendments[id])
}

func (c *Catalog) applyAmendments(change Change) { c.amendments = c.amendments.Add(change.Amendments) }
