package telemetry

import (
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// An exporter is overdue when its silence passes all three limits. See journal/sflow.md.
const (
	// GapFactor multiplies the longest recent gap between datagrams, which covers an exporter's batching and bursts.
	GapFactor = 2
	// minOverdueSamples is the number of samples that the silence would hold at the recent
	// rate. Steady traffic leaves such a gap before 1 boundary in 1,000.
	minOverdueSamples = 7
	minOverdueSilence = 250 * time.Millisecond

	// ConfirmationTimeout is how long after an epoch's end the datagram that shows that an
	// exporter outlived it is awaited. Agents send a sample within a second.
	ConfirmationTimeout = GapFactor * time.Second
	// AllowedSampleCount is the unseen samples for which every upper bound already allows.
	AllowedSampleCount = 4

	// RecentEpochCount epochs, up to that of the last datagram, give the recent gaps and rate.
	RecentEpochCount = 6
)

// Activity holds the arrivals of one exporter, to tell when it has stopped.
type Activity struct {
	FirstSeen, LastSeen time.Time
	// epochs is indexed by epoch modulo its length.
	epochs [RecentEpochCount]epochActivity
}

type epochActivity struct {
	LastSeen    time.Time
	longestGap  time.Duration
	sampleCount int
	// packetCount is the packets that the samples stand for.
	packetCount uint64
	// preceding is the silence that the epoch's first datagram has ended, or zero.
	preceding Silence
}

// Observe adds a datagram. The gap before it counts only if it directly follows the last one in the sequence.
func (a *Activity) Observe(now time.Time, sampleCount int, packetCount uint64, isConsecutive bool) {
	epoch := traffic.EpochAt(now)
	current := &a.epochs[uint64(epoch)%uint64(len(a.epochs))]
	if traffic.EpochAt(current.LastSeen) != epoch {
		preceding := a.MeasureSilence()
		preceding.end = now
		*current = epochActivity{preceding: preceding}
	}
	if a.FirstSeen.IsZero() {
		a.FirstSeen = now
		sampleCount = 0 // These samples precede the time over which the rate is measured.
	} else if isConsecutive {
		current.longestGap = max(current.longestGap, now.Sub(a.LastSeen))
	}
	current.sampleCount += sampleCount
	current.packetCount += packetCount
	current.LastSeen = now
	a.LastSeen = now
}

// CountPackets returns the packets that the samples of a recent epoch stand for.
func (a *Activity) CountPackets(epoch traffic.Epoch) uint64 {
	return a.epochs[uint64(epoch)%uint64(len(a.epochs))].packetCount
}

// Silence is the time since an exporter's last datagram, with its activity before that.
type Silence struct {
	Start time.Time
	// end is the arrival of the next datagram, or zero.
	end        time.Time
	longestGap time.Duration
	// sampleRate and PacketRate are per second.
	sampleRate, PacketRate float64
}

// MeasureSilence returns the Silence since LastSeen.
func (a *Activity) MeasureSilence() Silence {
	recentStart := (traffic.EpochAt(a.LastSeen) - RecentEpochCount).End()
	seconds := max(min(a.LastSeen.Sub(recentStart), a.LastSeen.Sub(a.FirstSeen)), time.Second).Seconds()
	result := Silence{Start: a.LastSeen}
	for _, epoch := range a.epochs {
		if !epoch.LastSeen.Before(recentStart) {
			result.sampleRate += float64(epoch.sampleCount) / seconds
			result.PacketRate += float64(epoch.packetCount) / seconds
			result.longestGap = max(result.longestGap, epoch.longestGap)
		}
	}
	return result
}

// MeasureSilenceAt returns the Silence that spans the end of epoch, even if a later datagram has ended it.
func (a *Activity) MeasureSilenceAt(epoch traffic.Epoch) Silence {
	for index := range a.epochs {
		if s := &a.epochs[index].preceding; !s.Start.IsZero() && s.Start.Before(epoch.End()) && !s.end.Before(epoch.End()) && !a.LastSeen.Before(s.end) {
			return *s
		}
	}
	return a.MeasureSilence()
}

// EstimateSamples returns the samples that the recent rate gives for the silence until end.
func (s Silence) EstimateSamples(end time.Time) float64 {
	return s.sampleRate * end.Sub(s.Start).Seconds()
}

// EstimatePackets returns the packets that the recent rate gives for the part of the silence in [start, end).
func (s Silence) EstimatePackets(start, end time.Time) float64 {
	return s.PacketRate * s.MeasureOverlap(start, end).Seconds()
}

// MeasureOverlap returns the part of the silence in [start, end).
func (s Silence) MeasureOverlap(start, end time.Time) time.Duration {
	return max(min(end.Sub(s.Start), end.Sub(start)), 0)
}

// IsOverdue reports whether the exporter should have sent a datagram before now.
func (s Silence) IsOverdue(now time.Time) bool {
	if !s.end.IsZero() && s.end.Before(now) {
		now = s.end
	}
	return now.Sub(s.Start) >= max(minOverdueSilence, GapFactor*s.longestGap) && s.EstimateSamples(now) >= minOverdueSamples
}

// RecentMax is the largest value of the last two periods of RecentEpochCount epochs that had one.
type RecentMax struct {
	period            traffic.Epoch
	current, previous uint32
}

// Include adds a value of epoch.
func (m *RecentMax) Include(epoch traffic.Epoch, value uint32) {
	if period := epoch / RecentEpochCount; period != m.period {
		*m = RecentMax{period: period, previous: m.current}
	}
	m.current = max(m.current, value)
}

// Get returns the largest value, or 0.
func (m *RecentMax) Get() uint32 { return max(m.current, m.previous) }
