package samplerow

import (
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// These are times after the end of the epoch that follows the one whose rows they concern.
const (
	// An edge draws its rows between these, once it has that epoch's plan. After a minute's last epoch, it sends them.
	MinDrawPhase = 1500 * time.Millisecond
	MaxDrawPhase = 4500 * time.Millisecond
	// WritePhase is when the leader stores what it has received.
	WritePhase = 5500 * time.Millisecond
	// readPhase is when queries begin to read the minute.
	readPhase = 9 * time.Second
)

// FindLastEpoch returns the newest epoch whose rows are due at now. It is the last of a minute, and has ended 19 to 79 s before.
func FindLastEpoch(now time.Time) traffic.Epoch {
	return FindMinute(traffic.EpochAt(now.Add(-readPhase))-1) - 1
}
