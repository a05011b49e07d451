package history

import (
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// retention states from when on each level is stored.
type retention struct {
	// horizon is the first epoch that is stored by itself.
	horizon traffic.Epoch
	// starts has LevelUsage.start_epoch of each level. That of archiveLevel is math.MaxInt64 while there is no such level.
	starts [levelCount]traffic.Epoch
}

func newRetention(horizon traffic.Epoch, usage *historypb.Usage) retention {
	r := retention{horizon: horizon}
	r.starts[archiveLevel] = math.MaxInt64
	for l, stored := range usage.GetLevels()[:min(len(usage.GetLevels()), int(levelCount))] {
		r.starts[l] = traffic.Epoch(stored.GetStartEpoch())
	}
	return r
}

func readRetention(index *historypb.Index) retention {
	return newRetention(traffic.Epoch(index.GetHorizonEpoch()), index.GetUsage())
}

// findOldest returns the first epoch of the oldest retained period of l, which must have a fixed retention.
func (r retention) findOldest(l level) traffic.Epoch {
	if l == epochLevel {
		return r.horizon
	}
	return max(findHourBefore(r.horizon, levels[l].retention), r.starts[l])
}

// findOldestReport is findOldest for reportLevel or dayLevel, which are retained for duration.
func (r retention) findOldestReport(l level, duration time.Duration) traffic.Epoch {
	return max(findHourBefore(r.horizon, traffic.Epoch(duration/traffic.EpochDuration)), r.starts[l])
}

// findHourBefore returns the start of the hour that holds the epoch epochCount before epoch.
func findHourBefore(epoch, epochCount traffic.Epoch) traffic.Epoch {
	return findPeriod(hourLevel, max(0, epoch-epochCount)).first
}

// findCut returns the latest epoch up to epoch, which starts a minute, at which the retained minutes and hours
// can be cut. The result is later than epoch only if that has expired.
func (r retention) findCut(epoch traffic.Epoch) traffic.Epoch {
	if epoch >= r.findOldest(minuteLevel) {
		return epoch
	}
	return max(findPeriod(hourLevel, epoch).first, r.findOldest(hourLevel))
}
