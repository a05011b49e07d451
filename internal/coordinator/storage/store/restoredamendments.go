package store

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A restore loses the amendments that its backup lacks, and only their edges can repeat them. Until an edge
// with exporters has done so, the epochs that such an amendment could concern count as amended.

const (
	// exportersBlobPrefix starts the name of each edge's copy of its exporters.
	exportersBlobPrefix = "dated-exporters/"
	// repetitionBlobPrefix starts the name of the last generation of the shard to which an edge has repeated its amendments.
	repetitionBlobPrefix = "amended-generation/"
	// maxAmendedEpochCount is the most by which an amendment precedes its evidence: an hour.
	maxAmendedEpochCount = traffic.Epoch(time.Hour / traffic.EpochDuration)
)

// FormatExportersBlobName returns the name of the blob that has the exporters of an edge.
func FormatExportersBlobName(id traffic.EdgeID) string { return fmt.Sprint(exportersBlobPrefix, id) }

// FormatRepetitionBlobName returns the name of the blob whose data is the generation, in 8 big-endian bytes, to which an edge has repeated its amendments.
func FormatRepetitionBlobName(id traffic.EdgeID) string { return fmt.Sprint(repetitionBlobPrefix, id) }

// amendingEdges is derived from those blobs, and is not stored.
type amendingEdges struct {
	shard int
	// generations has each edge with exporters. It is replaced rather than modified.
	generations map[traffic.EdgeID]uint64
}

// parseAmendingBlob returns the edge of one of those blobs, and the generation that it states, or 0.
func parseAmendingBlob(blob Blob) (_ traffic.EdgeID, generation uint64, isAmending bool) {
	suffix, isRepetition := strings.CutPrefix(blob.Name, repetitionBlobPrefix)
	if isRepetition && len(blob.Data) == 8 {
		generation = binary.BigEndian.Uint64(blob.Data)
	} else if suffix, isAmending = strings.CutPrefix(blob.Name, exportersBlobPrefix); !isAmending {
		return 0, 0, false
	}
	id, err := strconv.ParseUint(suffix, 10, 32)
	return traffic.EdgeID(id), generation, err == nil
}

func (a *amendingEdges) noteBlob(blob Blob) {
	id, generation, isAmending := parseAmendingBlob(blob)
	if known, isKnown := a.generations[id]; isAmending && (!isKnown || generation > known) {
		a.generations = maps.Clone(a.generations)
		a.generations[id] = generation
	}
}

func (a *amendingEdges) restore(db *pebble.DB, shard int) error {
	*a = amendingEdges{shard, map[traffic.EdgeID]uint64{}}
	for _, prefix := range []string{exportersBlobPrefix, repetitionBlobPrefix} {
		err := scanRange(db, encodeBlobKey(prefix), encodeBlobKey(prefix+"\xff"), func(_, value []byte) error {
			var blob Blob
			err := json.Unmarshal(value, &blob)
			if id, generation, isAmending := parseAmendingBlob(blob); isAmending {
				a.generations[id] = max(a.generations[id], generation)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// findRestore returns the shard's last activation if that may have lost amendments, or else the zero value.
// While the first shard survives, its catalog has them all.
func (s *State) findRestore() catalog.ShardActivation {
	recoveries := s.Catalog.Recoveries()
	own, first := recoveries.FindActivation(s.amending.shard), recoveries.FindActivation(catalog.FirstShard)
	if s.amending.shard != catalog.FirstShard && convertGeneration(first.Generation) < own.LostEpoch {
		return catalog.ShardActivation{}
	}
	return own
}

// convertGeneration returns the epoch of a generation, which is a Unix time in nanoseconds.
func convertGeneration(generation uint64) traffic.Epoch {
	return traffic.EpochAt(time.Unix(0, int64(generation)))
}

// ListUnrepeatedSpans returns the epochs whose amendments an edge of this shard has yet to repeat, and the generation that awaits them.
func (s *State) ListUnrepeatedSpans(id traffic.EdgeID) (spans traffic.EpochSpans, generation uint64) {
	restore := s.findRestore()
	repeated, isAmending := s.amending.generations[id]
	if !isAmending || repeated >= restore.Generation {
		return nil, 0
	}
	if records := s.Catalog.ListRecordsUntil(id, restore.LostEpoch); len(records) == 0 || records[0].Shard != s.amending.shard {
		return nil, 0
	}
	lostEpochs := []traffic.Epoch{restore.LostEpoch}
	// Only their blind spans remain of the earlier restores.
	for _, blind := range s.Catalog.Recoveries().BlindSpans {
		if len(blind.Regions) == 0 && convertGeneration(repeated) < blind.FirstEpoch && blind.EndEpoch <= restore.LostEpoch {
			lostEpochs = append(lostEpochs, blind.FirstEpoch)
		}
	}
	for _, epoch := range lostEpochs {
		spans = spans.Add(traffic.EpochSpan{First: epoch - maxAmendedEpochCount, End: epoch + 1})
	}
	return spans, restore.Generation
}

// listUnrepeatedAmendments returns the part of ListUnrepeatedSpans within period, for each edge.
func (s *State) listUnrepeatedAmendments(period traffic.EpochSpan) (listed catalog.Amendments) {
	if restore := s.findRestore(); restore.Generation == 0 || period.First > restore.LostEpoch {
		return nil
	}
	listed = catalog.Amendments{}
	for id := range s.amending.generations {
		if spans, _ := s.ListUnrepeatedSpans(id); len(spans.Clip(period)) > 0 {
			listed[id] = spans.Clip(period)
		}
	}
	return listed
}
