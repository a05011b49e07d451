package summary

import (
	"encoding/binary"
	"math"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Budget is one direction's part in the fleet's uplink budget.
type Budget struct {
	// IsSet is false until the edge has a plan with that budget, which also shows that every coordinator reads flagBudget.
	IsSet bool
	// UsualBytes is the usual size of the direction's summary, or 0 if the edge does not know it yet.
	UsualBytes int
	// LimitBytes, in Options, is the most that the summary's expected size may be, without the content of key
	// lists. 0 is no limit. In a Header it is 0 unless that limit has raised a quantum.
	LimitBytes int
	// IsFlood is set if the edge's keys show a flood. A Header has it only with LimitBytes.
	IsFlood bool
	// ListChecksum names the keylist.Holding that was in force.
	ListChecksum uint32
}

// IsLimited reports whether the fleet's uplink budget has raised a quantum of the summary.
func (h *Header) IsLimited() bool { return h.Budget.LimitBytes > 0 }

func (b *Budget) appendTo(data []byte) []byte {
	data = appendUvarints(data, uint64(min(b.UsualBytes, MaxBytes)), uint64(min(b.LimitBytes, MaxBytes)))
	if b.LimitBytes > 0 {
		if data = append(data, 0); b.IsFlood {
			data[len(data)-1] = 1
		}
	}
	return binary.LittleEndian.AppendUint32(data, b.ListChecksum)
}

func readBudget(r *reader) Budget {
	b := Budget{IsSet: true, UsualBytes: int(r.readUvarint("usual bytes", 0, MaxBytes)), LimitBytes: int(r.readUvarint("limit bytes", 0, MaxBytes))}
	b.IsFlood = b.LimitBytes > 0 && r.readUvarint("flood", 0, 1) == 1
	b.ListChecksum = r.readFixed32()
	return b
}

// The division of Budget.LimitBytes. See journal/flood-budget.md.
const (
	// targetShare leaves a margin for the noise of trials and draws.
	targetShare = 0.97
	pairShare   = 0.05
	// Customers and listed keys keep their quantum while they take at most maxFineShare of the single fields' entries.
	maxFineShare = 0.75
	// minEntryBytes is the room for entries that named keys and the header cannot take.
	minEntryBytes = 256
	// maxTrialCount limits each of the two searches, which end once a trial is within trialTolerance of its room.
	maxTrialCount  = 6
	trialTolerance = 0.1
	// typicalEntryBytes gives the first trial's quantum.
	typicalEntryBytes = 3.5
)

// sumCappedCounts returns the sum of the table's counts, each limited to maxCount.
func sumCappedCounts(table *sketch.Table, maxCount uint64) float64 {
	var sum uint64
	for i := range table.Entries {
		sum += min(table.Entries[i].Count, maxCount)
	}
	return float64(sum)
}

// encodeLimited sets e.data to a summary whose expected size is within header.Budget.LimitBytes. Every quantum
// is chosen from discarded trials, which have draws of their own, so the counts stay unbiased.
func (e *encoder) encodeLimited(header *Header, singles, pairs []sketch.Table, options Options) {
	listing := Listing{ListedQuantum: options.Quantum}
	if options.Listing != nil {
		listing = *options.Listing
	}
	header.KeyList = ListReference{}
	if header.findKind().ListsKeys() {
		header.KeyList, options.Listing = listing.newReference(0, true, options.ByteLimit), &listing
	} else {
		options.Listing = nil
	}
	e.startSummary(header, len(singles)+len(pairs))
	limit := targetShare * float64(header.Budget.LimitBytes)
	if len(pairs) > 0 {
		limit *= 1 - pairShare
	}
	pairOptions := options
	pairOptions.Listing, pairOptions.SkipsTrials = nil, true
	e.fitQuanta(header, singles, &options, limit-float64(len(e.data)-header.KeyList.CountContentBytes()))
	e.appendTables(header, singles, options, computeSingleByteLimit(header, options, pairs)-len(e.data))
	// The bound on the pairs' size is about twice that size.
	pairOptions.ByteLimit = MaxBytes
	e.appendTables(header, pairs, pairOptions, max(int(2*pairShare*float64(header.Budget.LimitBytes)), minPairBytes))
}

// fitQuanta raises the quanta of options, and of its Listing, until singles are expected to take byteCount.
func (e *encoder) fitQuanta(header *Header, singles []sketch.Table, options *Options, byteCount float64) {
	var room float64
	measureEntries := func() float64 {
		start, trial := len(e.data), *options
		trial.ByteLimit = 0
		entryBytes := float64(e.appendTables(header, singles, trial, 0))
		room = max(byteCount-(float64(len(e.data)-start)-entryBytes), minEntryBytes)
		e.data = e.data[:start]
		return entryBytes
	}
	weight, listing, fineShare := header.computeCountWeight(), options.Listing, 1.0
	// A quantum below the packets of one sample drops no entry, so the searches start there.
	sampleWeight := header.SampleWeight()
	var minCoarseQuantum float64
	if listing != nil {
		// A trial in which no unlisted prefix or port survives gives the size of the other keys.
		minCoarseQuantum, listing.CoarseQuantum, fineShare = listing.CoarseQuantum, maxCount*weight, maxFineShare
	}
	fineBytes := measureEntries()
	for trialCount := 1; fineBytes > fineShare*room && trialCount < maxTrialCount; trialCount++ {
		// The size of Zipf traffic falls with the quantum to the power of 3/4.
		factor := math.Pow((1+trialTolerance)*fineBytes/(fineShare*room), 4.0/3)
		options.Quantum = factor * max(options.Quantum, sampleWeight)
		if listing != nil {
			listing.ListedQuantum = factor * max(listing.ListedQuantum, sampleWeight)
		}
		fineBytes = measureEntries()
	}
	if listing == nil {
		return
	}
	coarseRoom := max(room-fineBytes, (1-maxFineShare)*room)
	minCoarseQuantum = max(minCoarseQuantum, listing.ListedQuantum, weight)
	var packets float64
	for i := range singles {
		if singles[i].Dimension != traffic.Customer {
			packets += weight * sumCappedCounts(&singles[i], max(singles[i].Threshold, 8*uint64(header.ExporterRate)))
		}
	}
	listing.CoarseQuantum = max(packets*typicalEntryBytes/coarseRoom, minCoarseQuantum)
	for range maxTrialCount {
		ratio := max((measureEntries()-fineBytes)/coarseRoom, 0.25)
		listing.CoarseQuantum = max(listing.CoarseQuantum*ratio, minCoarseQuantum)
		if math.Abs(ratio-1) <= trialTolerance || listing.CoarseQuantum == minCoarseQuantum {
			return
		}
	}
}
