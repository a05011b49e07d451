// Package feed lists the epochs of a shard that have summaries, each with a revision that grows when it changes.
//
// The store derives the feed from its replicated indexes, so it is durable and equal on every replica. A consumer keeps
// the revision that it has processed for each epoch, commits that cursor together with its result, and finds its work
// where the two differ. It may therefore take the epochs in any order, and in parallel.
package feed

import (
	"cmp"
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Entry is the index of the stored summaries of one epoch. Callers must not modify its bitmaps.
// When the store's cutoff passes the epoch, the entry is deleted. A late summary then starts another at revision 1.
type Entry struct {
	Epoch traffic.Epoch
	// Stored holds the edges that have a summary.
	Stored *roaring.Bitmap
	// Conflicts holds the edges that also sent other bytes. Before the cutoff, their first summary may be deleted.
	Conflicts *roaring.Bitmap
	// Refused has each distinct summary that has put an edge into Conflicts, in no order. It needs feature version 5.
	Refused []RefusedSummary
	// LateBytes is the size of the summaries if they are late, and otherwise 0.
	LateBytes uint64
	// CompactedRevision is the revision at which the store last deleted the late summaries, and emptied both bitmaps.
	CompactedRevision uint64
}

// RefusedSummary describes a summary that is not the first of its edge and epoch.
type RefusedSummary struct {
	Edge     traffic.EdgeID
	Checksum uint32
	Volumes  summary.Volumes
}

var noEdges = roaring.New()

// NewEntry returns the entry of an epoch without summaries.
func NewEntry(epoch traffic.Epoch) Entry {
	return Entry{Epoch: epoch, Stored: noEdges, Conflicts: noEdges}
}

// Revision grows whenever the entry changes.
func (e Entry) Revision() uint64 {
	return e.CompactedRevision + e.Stored.GetCardinality() + e.Conflicts.GetCardinality() + uint64(len(e.Refused))
}

// Feed is an immutable list of entries in ascending order of their epochs. The zero value is empty.
type Feed struct{ entries []*Entry }

func (f Feed) search(epoch traffic.Epoch) (index int, exists bool) {
	return slices.BinarySearchFunc(f.entries, epoch, func(entry *Entry, epoch traffic.Epoch) int { return cmp.Compare(entry.Epoch, epoch) })
}

// Find returns the entry of epoch, or else the result of NewEntry.
func (f Feed) Find(epoch traffic.Epoch) Entry {
	if index, exists := f.search(epoch); exists {
		return *f.entries[index]
	}
	return NewEntry(epoch)
}

// Len returns the number of entries.
func (f Feed) Len() int { return len(f.entries) }

// At returns the entry at index, which is in [0, Len()).
func (f Feed) At(index int) Entry { return *f.entries[index] }

// All iterates over the entries.
func (f Feed) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, entry := range f.entries {
			if !yield(*entry) {
				return
			}
		}
	}
}

// From returns the entries from the epoch first on.
func (f Feed) From(first traffic.Epoch) Feed {
	index, _ := f.search(first)
	return Feed{f.entries[index:]}
}

// Before returns the entries before the epoch end.
func (f Feed) Before(end traffic.Epoch) Feed {
	index, _ := f.search(end)
	return Feed{f.entries[:index]}
}

// GroupBy iterates over each period of epochCount epochs that has entries, with its first epoch, a multiple of epochCount.
func (f Feed) GroupBy(epochCount traffic.Epoch) iter.Seq2[traffic.Epoch, Feed] {
	return func(yield func(traffic.Epoch, Feed) bool) {
		for rest := f; rest.Len() > 0; {
			first := rest.entries[0].Epoch - rest.entries[0].Epoch%epochCount
			group := rest.Before(first + epochCount)
			if rest.entries = rest.entries[group.Len():]; !yield(first, group) {
				return
			}
		}
	}
}

// SumRevisions returns the revision of the entries as a whole, and the sum of their CompactedRevision.
func (f Feed) SumRevisions() (revision, compactedRevision uint64) {
	for _, entry := range f.entries {
		revision, compactedRevision = revision+entry.Revision(), compactedRevision+entry.CompactedRevision
	}
	return revision, compactedRevision
}

// SumLateBytes returns the size of the late summaries.
func (f Feed) SumLateBytes() (byteCount uint64) {
	for _, entry := range f.entries {
		byteCount += entry.LateBytes
	}
	return byteCount
}

// Put returns the feed in which entries replace those of their epochs.
func (f Feed) Put(entries ...Entry) Feed {
	result := Feed{append(make([]*Entry, 0, len(f.entries)+len(entries)), f.entries...)}
	for _, entry := range entries {
		if index, exists := result.search(entry.Epoch); exists {
			result.entries[index] = &entry
		} else {
			result.entries = slices.Insert(result.entries, index, &entry)
		}
	}
	return result
}

// Delete returns the feed without the epochs in [first, end). first must not exceed end.
func (f Feed) Delete(first, end traffic.Epoch) Feed {
	return Feed{slices.Concat(f.Before(first).entries, f.From(end).entries)}
}
