package history

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// periodSizes has the size of the period that is being written. For an epoch or a minute, it also has a guess for each longer level.
type periodSizes [levelCount]struct{ fixedBytes, variableBytes float64 }

// guessedGrowth is how many more keys than a minute a period is taken to have, until one has been measured.
// A minute is taken to have minuteGrowth times those of an epoch.
var guessedGrowth = [levelCount]float64{minuteLevel: 1, hourLevel: 2, reportLevel: 1.25, dayLevel: 2, archiveLevel: 2}

const minuteGrowth = 2

// guessedPackedShare is the size of a table of sampled keys with packAll, over that with packRounded.
const guessedPackedShare = 0.45

// roundedDayGrowth replaces that of dayLevel for a rounded table, whose minutes each keep other small customers.
const roundedDayGrowth = 16

// addTable includes t, the table id of p, whose header and entries take the given bytes.
func (s *periodSizes) addTable(p period, c precision, id traffic.TableID, t *table, headerBytes, entryBytes int) {
	add := func(l level, growth float64) {
		if s[l].fixedBytes += float64(headerBytes); id.Region == "" && isKeptWhole(id.Dimension) {
			s[l].fixedBytes += growth * float64(entryBytes)
		} else {
			s[l].variableBytes += growth * float64(entryBytes)
		}
	}
	if add(p.level, 1); p.level > minuteLevel {
		return
	}
	for l := p.level + 1; l < levelCount; l++ {
		if !l.hasDimension(id.Dimension) || l == reportLevel && id.Region != "" {
			continue
		}
		limit, growth := c.computeLimit(period{level: l, dayEpochCount: 1}, id, 0, t.threshold.packets == 0), guessedGrowth[l]
		if l == dayLevel && t.threshold.packets > 0 {
			growth = roundedDayGrowth
		}
		if p.level == epochLevel {
			growth *= minuteGrowth
		}
		maxCount, packedShare := limit.maxCount, 1.0
		if t.threshold.packets == 0 && c.selectPacking(period{level: l}, id, t) > c.selectPacking(p, id, t) {
			packedShare = guessedPackedShare
		}
		if t.threshold.packets > 0 {
			// A threshold that follows the floor keeps as many keys in any period.
			maxCount = min(maxCount, max(limit.freeCount, len(t.entries)))
		}
		add(l, packedShare*min(growth, float64(maxCount)/float64(max(len(t.entries), 1))))
	}
}

// recordSizes stores sizes, those of p at coarsening, in the index. A guess does not replace a measured size.
func (u *update) recordSizes(p period, sizes periodSizes, coarsening int) {
	u.editIndex(func(index *historypb.Index) {
		usages := index.GetUsage().GetLevels()
		for l, stored := range usages {
			isMeasured := level(l) == p.level
			isBestGuess := p.level == minuteLevel || p.level == epochLevel && !usages[minuteLevel].GetPeriodSize().GetIsMeasured()
			if isMeasured || isBestGuess && level(l) > p.level && !stored.GetPeriodSize().GetIsMeasured() {
				stored.PeriodSize = &historypb.PeriodSize{
					FixedBytes: int64(sizes[l].fixedBytes), VariableBytes: int64(sizes[l].variableBytes), Coarsening: uint32(coarsening), IsMeasured: isMeasured,
				}
			}
		}
	})
}

// ReadUsage returns what the leader has last recorded of the size of history, or nil.
func ReadUsage(db pebble.Reader) (*historypb.Usage, error) {
	index, err := readIndex(db)
	return index.GetUsage(), err
}

// Level describes one resolution of a shard's history.
type Level struct {
	Name string
	// First is the first epoch of the oldest stored period. It is math.MaxInt64 if there is none.
	First       traffic.Epoch
	StoredBytes int64
	// IsShortened is set if First is later than the level's retention gives, because of the budget.
	IsShortened bool
}

// ListLevels describes the levels of usage, from the shortest period on.
func ListLevels(usage *historypb.Usage) (described []Level) {
	if len(usage.GetLevels()) < int(levelCount) {
		return nil
	}
	for _, l := range []level{epochLevel, minuteLevel, reportLevel, hourLevel, dayLevel, archiveLevel} {
		stored := usage.GetLevels()[l]
		described = append(described, Level{levels[l].name, traffic.Epoch(stored.GetFirstEpoch()), stored.GetStoredBytes(), stored.GetIsShortened()})
	}
	return described
}

// ProjectBytes returns the size of history after duration, if new periods are like the last ones of usage.
// summaries and reports are the retentions of the store.
func ProjectBytes(usage *historypb.Usage, summaries, reports, duration time.Duration) int64 {
	counts := listPeriodCounts(traffic.Epoch(summaries/traffic.EpochDuration), reports, traffic.Epoch(duration/traffic.EpochDuration))
	fixedBytes, variableBytes := projectBytes(usage, counts, usage.GetCoarsening())
	return int64(math.Round(fixedBytes + variableBytes))
}
