package store

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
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

// Repetition states that an edge has reached a shard since the activation of Generation, and so has repeated its amendments.
type Repetition struct {
	Generation uint64
	// DirectoryEpoch is the first of the edge's data directory, which lacks the amendments that an earlier one had sent.
	DirectoryEpoch traffic.Epoch
}

// ListLostSpans returns those of State.ListUnrepeatedSpans whose amendments only an earlier data directory had.
func (r Repetition) ListLostSpans(unrepeated traffic.EpochSpans) traffic.EpochSpans {
	return slices.DeleteFunc(unrepeated, func(span traffic.EpochSpan) bool { return r.DirectoryEpoch < span.First+maxAmendedEpochCount })
}

// Encode returns the data of the blob.
func (r Repetition) Encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, r) // r has a fixed size.
	return data
}

// DecodeRepetition returns the zero value for a blob without data.
func DecodeRepetition(data []byte) (r Repetition) {
	_, _ = binary.Decode(data, binary.BigEndian, &r) // An error leaves r unchanged.
	return r
}

// FormatRepetitionBlobName returns the name of the blob that has the last Repetition of an edge.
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
	if isRepetition {
		generation = DecodeRepetition(blob.Data).Generation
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
	isRecorded := recoveries.RepetitionEpoch != 0 && convertGeneration(own.Generation) >= recoveries.RepetitionEpoch
	if !isRecorded || s.amending.shard != catalog.FirstShard && convertGeneration(first.Generation) < own.LostEpoch {
		return catalog.ShardActivation{}
	}
	return own
}

// convertGeneration returns the epoch of a generation, which is a Unix time in nanoseconds.
func convertGeneration(generation uint64) traffic.Epoch {
	return traffic.EpochAt(time.Unix(0, int64(generation)))
}

// ListUnrepeatedSpans returns the epochs whose amendments a present or former edge of this shard has yet to repeat, and the generation that awaits them.
func (s *State) ListUnrepeatedSpans(id traffic.EdgeID) (spans traffic.EpochSpans, generation uint64) {
	restore := s.findRestore()
	repeated, isAmending := s.amending.generations[id]
	if !isAmending || repeated >= restore.Generation {
		return nil, 0
	}
	lostEpochs := []traffic.Epoch{restore.LostEpoch}
	// Only their blind spans remain of the earlier restores.
	recoveries := s.Catalog.Recoveries()
	for _, blind := range recoveries.BlindSpans {
		isRecorded := len(blind.Regions) == 0 && blind.EndEpoch >= recoveries.RepetitionEpoch
		if isRecorded && convertGeneration(repeated) < blind.FirstEpoch && blind.EndEpoch <= restore.LostEpoch {
			lostEpochs = append(lostEpochs, blind.FirstEpoch)
		}
	}
	for _, epoch := range lostEpochs {
		span := traffic.EpochSpan{First: epoch - maxAmendedEpochCount, End: epoch + 1}
		isOwnRecord := func(record *catalog.Edge) bool {
			return record.Shard == s.amending.shard && record.EndEpoch > span.First
		}
		if slices.ContainsFunc(s.Catalog.ListRecordsUntil(id, epoch), isOwnRecord) {
			spans = spans.Add(span)
		}
	}
	return spans, restore.Generation
}

// ListUnrepeatedAmendments returns the part of ListUnrepeatedSpans within period, for each edge.
func (s *State) ListUnrepeatedAmendments(period traffic.EpochSpan) (listed catalog.Amendments) {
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
