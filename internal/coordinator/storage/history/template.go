package history

import (
	"context"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// The record of an epoch without any summary takes about 40 bytes for each edge, and all epochs of an outage have the same one.
// It is therefore stored once, as a *template*. Each period of the outage has only a marker that names it, and a reader multiplies
// its gaps by the period's epochs. A template never changes, since its ID has a digest of its content. See journal/history-templates.md.

const (
	// templateLevel is the level in the keys of a template, whose ID takes the place of the first epoch.
	templateLevel = epochLevel | templateFlag
	// The bits of an ID above digestBitCount are the day on which the template was written, by which it expires.
	digestBitCount = 44
	// minOutageEpochCount keeps a shard whose only edge often misses an epoch from storing a template for each.
	minOutageEpochCount = horizonSlack
	// maxOutageJobEpochCount limits the epochs whose markers one job writes.
	maxOutageJobEpochCount = traffic.EpochsPerDay
)

// storedRecord locates the tables and the idle regions of a period, which are those of period times repeatCount.
type storedRecord struct {
	period
	repeatCount int
}

// locateRecord returns the record of p, whose marker may be nil.
func locateRecord(p period, marker *historypb.Marker) storedRecord {
	if marker.GetTemplateId() == 0 {
		return storedRecord{p, 1}
	}
	stored := storedRecord{period: period{level: templateLevel, first: traffic.Epoch(marker.GetTemplateId())}}
	for _, run := range marker.GetRuns() {
		stored.repeatCount += convertRun(run).EpochCount()
	}
	return stored
}

// readRecord is locateRecord with the stored marker.
func readRecord(db pebble.Reader, p period) (storedRecord, *historypb.Marker, error) {
	marker, err := readMarker(db, p)
	return locateRecord(p, marker), marker, err
}

// repeatTable multiplies t, a table of r. That of a template has no entry and no gap, which the idle regions hold.
func (r storedRecord) repeatTable(t *table) {
	t.coverage.ExemptCount *= r.repeatCount
	t.missingPackets *= float64(r.repeatCount)
}

// repeatRegion multiplies region, an idle region of r.
func (r storedRecord) repeatRegion(region *historypb.IdleRegion) {
	if r.repeatCount == 1 {
		return
	}
	region.ExemptCount *= uint32(r.repeatCount)
	for _, gap := range region.GetMissing() {
		gap.EpochCount *= uint32(r.repeatCount)
		load := decodeGapLoad(gap)
		for measure := range coverage.MeasureCount {
			load[measure].Sum *= float64(r.repeatCount)
			load[measure].EpochCount *= r.repeatCount
		}
		setGapLoad(gap, load)
	}
}

// findSharedTemplate returns the template that all of parts name, or 0.
func findSharedTemplate(parts []*historypb.Marker) (id int64) {
	for index, part := range parts {
		if index > 0 && part.GetTemplateId() != id {
			return 0
		}
		id = part.GetTemplateId()
	}
	return id
}

func (p *Progress) hasTemplates() bool { return p.Policy != nil && p.Policy.HasOneRoster != nil }

// limitToOneRoster returns the first of epochs, and the following ones that can share its template.
func (p *Progress) limitToOneRoster(epochs Range) Range {
	followingCount := sort.Search(epochs.EpochCount()-1, func(index int) bool {
		return !p.Policy.HasOneRoster(Range{epochs.First, epochs.First + traffic.Epoch(index) + 1})
	})
	return Range{epochs.First, epochs.First + traffic.Epoch(followingCount)}
}

// findOutage returns the epochs from first on, and before end, that one job can record from one template. They may be none.
func (p *plan) findOutage(first, end traffic.Epoch) Range {
	end = min(end, first+maxOutageJobEpochCount)
	if stored := p.Feed.From(max(first, p.Cutoff)); stored.Len() > 0 {
		end = min(end, stored.At(0).Epoch)
	}
	if !p.hasTemplates() || end <= first {
		return Range{first, first - 1}
	}
	return p.limitToOneRoster(Range{first, end - 1})
}

// isOutage reports whether epochs, which have no summary, and those before them are enough for a template.
func (u *update) isOutage(epochs Range) (bool, error) {
	for epoch := epochs.Last + 1 - minOutageEpochCount; epoch < epochs.First; epoch++ {
		revision, err := Unit{period: period{level: epochLevel, first: epoch}}.readRevision(u.db)
		if err != nil || revision > 0 || u.Feed.Find(epoch).Revision() > 0 {
			return false, err
		}
	}
	return true, nil
}

// recordOutage is recordEpochs for epochs that all have the content of source, which has no summary.
// Unless they are provisional, it also writes the roll-ups that have no other epoch.
func (u *update) recordOutage(ctx context.Context, epochs Range, source Source, isProvisional bool) error {
	template, err := u.writeTemplate(ctx, epochs.First, source)
	if err != nil {
		return err
	}
	writtenLevels := []level{epochLevel}
	if !isProvisional {
		if writtenLevels = append(writtenLevels, minuteLevel, reportLevel, hourLevel); u.index.GetUsage() != nil {
			writtenLevels = append(writtenLevels, archiveLevel)
		}
		if err := u.deleteRollUps(epochs); err != nil {
			return err
		}
		u.includeEpoch(epochs.First)
		u.includeEpoch(epochs.Last)
	}
	if isNew, err := hasNoPeriod(u.db, epochLevel, epochs); err != nil {
		return err
	} else if !isNew {
		u.command.deletePeriods(epochLevel, epochs)
	}
	for _, l := range writtenLevels {
		marker := proto.CloneOf(template)
		retainDimensions(marker, l.hasDimension)
		for p := findPeriod(l, epochs.First+levels[l].epochCount-1); p.end() <= epochs.Last+1; p.first = p.end() {
			marker.Runs[0].FirstEpoch, marker.Runs[0].LastEpoch = int64(p.first), int64(p.end()-1)
			if err := u.command.setMessage(p.buildMarkerKey(), marker); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeTemplate stores the template of source, an epoch without summaries, unless it exists. It returns the marker of that epoch.
func (u *update) writeTemplate(ctx context.Context, epoch traffic.Epoch, source Source) (*historypb.Marker, error) {
	marker := u.describeEpoch(epoch, source)
	idle, _ := separateIdleRegions(source, marker, nil)
	digest := xxhash.New()
	for _, content := range []proto.Message{
		setDimensions(&historypb.Marker{}, listDimensions(marker)), &historypb.IdleBlock{Regions: idle[traffic.Ingress]}, &historypb.IdleBlock{Regions: idle[traffic.Egress]},
	} {
		encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(content)
		if err != nil {
			return nil, err
		}
		_, _ = digest.Write(encoded) // It never fails.
	}
	marker.TemplateId = int64(findFirstTemplate(max(u.Last, epoch))) | int64(digest.Sum64()>>(64-digestBitCount)) | 1
	marker.HasIdleRegions = len(idle[traffic.Ingress]) > 0
	template := locateRecord(period{}, marker).period
	stored, err := readMarker(u.db, template)
	if err == nil && stored == nil {
		err = u.writeEpoch(ctx, template, u.describeEpoch(epoch, source), source)
	}
	return marker, err
}

// findFirstTemplate returns the lowest ID of the templates that are written on the day of epoch.
func findFirstTemplate(epoch traffic.Epoch) traffic.Epoch {
	return max(epoch, 0) / traffic.EpochsPerDay << digestBitCount
}
