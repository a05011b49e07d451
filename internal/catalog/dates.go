package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file holds the statements about when a host's traffic began and ended. They apply to epochs that may have closed.

// Departure states that an edge's host carries no traffic from EndEpoch onward. An EndEpoch
// at or before the edge's first epoch erases it from every roster.
type Departure struct {
	Edge     traffic.EdgeID `json:"edge"`
	EndEpoch traffic.Epoch  `json:"end_epoch"`
}

// Arrival is a statement, by an operator or by the host, that the traffic of an edge's host began in FirstEpoch.
type Arrival struct {
	Edge       traffic.EdgeID `json:"edge"`
	FirstEpoch traffic.Epoch  `json:"first_epoch"`
}

// Announcement precedes the Arrivals that date edges back as far as FirstEpoch. Their changes apply from LastChangeEpoch at
// the latest, so a shard that has the first shard's changes up to that epoch lacks none.
type Announcement struct {
	FirstEpoch, LastChangeEpoch traffic.Epoch
	// OpeningVersion is that of the announcing change until one with EndsAnnouncement, and 0 before feature version 5.
	// A commit can take any time, so only that end shows that no change with such Arrivals is still under way.
	OpeningVersion uint64 `json:",omitempty"`
}

// announcementEpochCount leaves at least 20 seconds for every shard to copy an announcement.
const announcementEpochCount = 2

// Announcement returns the newest one, which includes the epochs of any that it has overlapped.
func (c *Catalog) Announcement() Announcement { return c.announcement }

func (c *Catalog) applyAnnouncement(change Change) {
	if change.EndsAnnouncement {
		c.announcement.OpeningVersion = 0
	}
	if change.AnnouncedEpoch == 0 {
		return
	}
	next := Announcement{change.AnnouncedEpoch, change.FirstEpoch + announcementEpochCount, c.announcement.OpeningVersion}
	if change.FirstEpoch <= c.announcement.LastChangeEpoch || next.OpeningVersion != 0 {
		next.FirstEpoch = min(next.FirstEpoch, c.announcement.FirstEpoch)
	}
	if next.OpeningVersion == 0 && c.FeatureVersion() >= FifthFeatureVersion {
		next.OpeningVersion = c.version
	}
	c.announcement = next
}

// PrepareAnnouncementEnd returns the change that ends an announcement which has expired by currentEpoch, or which a wrong clock has dated.
func (c *Catalog) PrepareAnnouncementEnd(currentEpoch traffic.Epoch) Change {
	remainingCount := c.announcement.LastChangeEpoch - currentEpoch
	return Change{EndsAnnouncement: c.announcement.OpeningVersion != 0 && (remainingCount <= 0 || remainingCount > maxPendingEpochCount)}
}

// PrepareDepartures returns those of requested whose edges are enrolled and not revoked.
func (c *Catalog) PrepareDepartures(requested []Departure) []Departure {
	return slices.DeleteFunc(slices.Clone(requested), func(departure Departure) bool {
		edge := c.Edge(departure.Edge)
		return edge == nil || c.IsRevoked(edge)
	})
}

// HasDeparture reports whether the edge of departure is revoked or pruned. It is false for an edge that a later version adds.
func (c *Catalog) HasDeparture(departure Departure) bool {
	if edge := c.Edge(departure.Edge); edge != nil {
		return c.IsRevoked(edge)
	}
	return departure.Edge < c.nextEdgeID
}

// IsPruned reports whether the edge with the given ID was removed, and its records deleted. After a recovery that is not known.
func (c *Catalog) IsPruned(id traffic.EdgeID) bool {
	return id < c.nextEdgeID && c.Edge(id) == nil && c.recoveryVersion == 0 && c.unconfirmedEpoch == nil
}

// MayBeLost reports whether the roster lacks the edge with the given ID, although a recovery has reserved or passed that ID.
// Either the recovery has lost its enrollment, or its records were pruned.
func (c *Catalog) MayBeLost(id traffic.EdgeID) bool {
	return id != 0 && id < c.nextEdgeID && c.Edge(id) == nil && c.recoveryVersion != 0
}

// FindEnrollment returns the epochs [first, end) in which the edge with the given ID is expected, in
// any region. Both are 0 if there is none.
func (r *roster) FindEnrollment(id traffic.EdgeID) (first, end traffic.Epoch) {
	for _, record := range slices.Backward(r.listRecords(id)) {
		if record.FirstEpoch < record.EndEpoch {
			first = record.FirstEpoch
			end = max(end, record.EndEpoch)
		}
	}
	return first, end
}

// idSeparator occurs in no name. NAME#ID selects one of the edges that have had NAME.
const idSeparator = "#"

// ResolveCorrected is ResolveNames for a correction of dates, which can also name an edge as NAME#ID.
func (c *Catalog) ResolveCorrected(names []string, epoch traffic.Epoch) (edges []*Edge, _ error) {
	for _, text := range names {
		name, idText, hasID := strings.Cut(text, idSeparator)
		if !hasID {
			matches, err := c.ResolveNames([]string{name}, epoch)
			if err != nil {
				return nil, err
			}
			edges = append(edges, matches...)
			continue
		}
		id, err := strconv.ParseUint(idText, 10, 32)
		edge := c.Edge(traffic.EdgeID(id))
		if err != nil || edge == nil || edge.Name != name {
			return nil, fmt.Errorf("%q: %w", text, ErrUnknownEdge)
		}
		edges = append(edges, edge)
	}
	return edges, nil
}

// CheckAmbiguousEnd returns ErrConflict if an end at asOf would erase the newest edge of one of names, and may be meant for an earlier
// edge of that name, as that of a repeated call is. A name of the form NAME#ID is not ambiguous.
func (c *Catalog) CheckAmbiguousEnd(names []string, asOf time.Time) error {
	erased := map[string]*Edge{}
	for _, name := range names {
		if edge := c.FindEdge(name); edge != nil && edge.Refusal == nil {
			if first, end := c.FindEnrollment(edge.ID); first < end && !asOf.After(first.Start()) {
				erased[name] = edge
			}
		}
	}
	if len(erased) == 0 {
		return nil
	}
	// ScanRecords would omit an earlier edge that the first call has erased.
	for _, earlier := range slices.Backward(c.Edges()) {
		if edge := erased[earlier.Name]; edge != nil && earlier.ID < edge.ID && earlier.EndEpoch >= traffic.EpochAt(asOf) {
			return fmt.Errorf("%w: the name %q was enrolled again after that time; give %q for the earlier edge, or %q to erase the newest",
				ErrConflict, edge.Name, formatEdgeName(edge.Name, earlier.ID), formatEdgeName(edge.Name, edge.ID))
		}
	}
	return nil
}

func formatEdgeName(name string, id traffic.EdgeID) string {
	return fmt.Sprint(name, idSeparator, uint32(id))
}

// DescribePrevious returns a sentence that names the previous edge with the name of edge, if that is expected in or after epoch.
func (c *Catalog) DescribePrevious(edge *Edge, epoch traffic.Epoch) string {
	var previousID traffic.EdgeID
	for other := range c.ScanRecords(AnyShard, epoch, noEndEpoch-1) {
		if other.Name == edge.Name && other.ID < edge.ID {
			previousID = max(previousID, other.ID)
		}
	}
	if previousID == 0 {
		return ""
	}
	return fmt.Sprintf("; for the previous edge of that name, give %q", formatEdgeName(edge.Name, previousID))
}

// PrepareArrival returns the Arrivals that make edge expected from firstEpoch. If isFromAge, a repetition of the
// request has a later firstEpoch, and so it cannot raise the result of an earlier correction.
func (c *Catalog) PrepareArrival(edge *Edge, firstEpoch traffic.Epoch, isFromAge bool) ([]Arrival, error) {
	first, end := c.FindEnrollment(edge.ID)
	if firstEpoch >= end {
		return nil, fmt.Errorf("%w: edge %q is not expected at or after %s; use `fleet remove --as-of`", ErrConflict, edge.Name, formatStart(firstEpoch))
	}
	if firstEpoch == first {
		return nil, nil
	}
	if isFromAge && firstEpoch > first && slices.ContainsFunc(c.listRecords(edge.ID), func(record *Edge) bool { return record.IsStartCorrected }) {
		return nil, fmt.Errorf("%w: the start of edge %q is already corrected to %s; give that time to keep it, or a later time in place of an age",
			ErrConflict, edge.Name, formatStart(first))
	}
	for other := range c.ScanRecords(AnyShard, firstEpoch, first-1) {
		if other.Name == edge.Name {
			return nil, fmt.Errorf("%w: an earlier edge had the name %q until %s", ErrConflict, edge.Name, formatStart(other.EndEpoch))
		}
	}
	return []Arrival{{Edge: edge.ID, FirstEpoch: firstEpoch}}, nil
}

func formatStart(epoch traffic.Epoch) string { return epoch.Start().UTC().Format(time.RFC3339) }

func (c *Catalog) applyDeparture(change Change, departure Departure) {
	c.unarchiveEdge(departure.Edge)
	c.replaceRecords(departure.Edge, c.version, func(edge *Edge) {
		endEpoch := min(edge.EndEpoch, max(edge.FirstEpoch, departure.EndEpoch))
		edge.version = c.version
		c.addLateEdge(*edge, endEpoch, min(edge.EndEpoch, change.OpenEpoch))
		edge.EndEpoch = endEpoch
	})
}

// applyArrival extends the edge's first record that has an epoch, or shortens its records.
func (c *Catalog) applyArrival(change Change, arrival Arrival) {
	c.unarchiveEdge(arrival.Edge)
	first, _ := c.FindEnrollment(arrival.Edge)
	c.replaceRecords(arrival.Edge, c.version, func(edge *Edge) {
		if edge.FirstEpoch >= edge.EndEpoch || edge.FirstEpoch > max(first, arrival.FirstEpoch) {
			return
		}
		firstEpoch := min(arrival.FirstEpoch, edge.EndEpoch)
		edge.version = c.version
		c.addLateEdge(*edge, min(firstEpoch, edge.FirstEpoch), min(max(firstEpoch, edge.FirstEpoch), change.OpenEpoch))
		edge.FirstEpoch, edge.IsStartCorrected = firstEpoch, true
	})
}
