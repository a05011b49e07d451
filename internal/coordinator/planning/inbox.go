package planning

import (
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ObserveSummary implements ingest.Planner.
func (p *Service) ObserveSummary(live *summary.Summary) {
	p.inboxMutex.Lock()
	defer p.inboxMutex.Unlock()
	if previous := p.summaries[live.Edge]; previous == nil || previous.Epoch < live.Epoch {
		p.summaries[live.Edge] = live
	}
}

// ObserveBackfill implements ingest.Planner.
func (p *Service) ObserveBackfill(late *summary.Summary) {
	for _, direction := range traffic.BothDirections.List() {
		if own := late.SelectDirection(direction); own != nil && own.Missing == "" {
			p.ObservePeak(late.Edge, direction, late.Epoch, own.PacketCount)
		}
	}
}

// ObservePeak implements ingest.Planner.
func (p *Service) ObservePeak(edge traffic.EdgeID, direction traffic.Direction, epoch traffic.Epoch, packetCount uint64) {
	current := traffic.EpochAt(p.clock.ReadClock())
	p.inboxMutex.Lock()
	defer p.inboxMutex.Unlock()
	id := edgeDirection{edge, direction}
	peak := p.backfillPeaks[id]
	peak.ObservePast(current, epoch, float64(packetCount))
	p.backfillPeaks[id] = peak
}

// ObserveHint implements ingest.Planner.
func (p *Service) ObserveHint(edge traffic.EdgeID, direction traffic.Direction, packetRate float64, isDeclaredStart bool) {
	hint := loadHint{p.clock.ReadClock(), packetRate, isDeclaredStart}
	p.inboxMutex.Lock()
	defer p.inboxMutex.Unlock()
	p.hints[edgeDirection{edge, direction}] = hint
}

// CurrentPlan implements ingest.Planner. It is called when a stream opens, so the edge may also need its key lists.
func (p *Service) CurrentPlan(edge traffic.EdgeID, direction traffic.Direction) []byte {
	p.inboxMutex.Lock()
	defer p.inboxMutex.Unlock()
	p.openedEdges[direction].Add(uint32(edge))
	return p.plans[edgeDirection{edge, direction}]
}
