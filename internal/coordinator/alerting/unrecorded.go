package alerting

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/history"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file repeats an arrival whose minutes history records only after the rules may have scanned them.

// maxRecordingDelay is the age from which an arrival's scan may begin before the next poll.
const maxRecordingDelay = 20 * time.Second

// listUnrecordedMinutes returns, in ascending order, the first epoch of each minute with late summaries that history lacks.
// It returns none unless arrivals are pending.
func (a *LateArrivals) listUnrecordedMinutes() (minutes []traffic.Epoch) {
	a.mutex.Lock()
	isPending := a.pending.LastEpoch != 0
	a.mutex.Unlock()
	if !isPending {
		return nil
	}
	state := a.member.Store.State()
	for unit := range history.ScanUnits(state.Feed.Before(state.Cutoff), state.Cutoff) {
		// After an error the minute counts as unrecorded, which at worst repeats a scan.
		if isRecorded, _ := unit.IsRecorded(a.member.Store.HistoryDB()); !isRecorded {
			minutes = append(minutes, unit.First)
		}
	}
	return minutes
}

// renewRecorded gives the time now to each arrival that has waited for history, once none of its minutes is in unrecordedMinutes. It needs mutex.
func (a *LateArrivals) renewRecorded(unrecordedMinutes []traffic.Epoch, now time.Time) {
	for scope, arrival := range a.accepted {
		index, _ := slices.BinarySearch(unrecordedMinutes, history.FindMinute(arrival.FirstEpoch).First)
		switch isRecorded := index == len(unrecordedMinutes) || unrecordedMinutes[index] > arrival.Epoch; {
		case isRecorded && a.unrecorded[scope]:
			a.accepted[scope], a.unpolled[scope] = arrival.Merge(alert.LateArrival{Time: now}), true
			delete(a.unrecorded, scope)
		case !isRecorded && now.Sub(arrival.Time) >= maxRecordingDelay && !arrival.IsExpired(now):
			a.unrecorded[scope] = true
		}
	}
}
