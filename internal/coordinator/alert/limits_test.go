package alert_test

import (
	"testing"
	"time"
)

// Each test shows a bug of docs/known-issues.md, and fails once that is gone.

// The windows of each burst have 1.8 times the threshold, and the mean of its epoch is under it.
func TestKnownBugBurstThatNeedsTheTrafficOfOtherEdgesFiresNothing(t *testing.T) {
	for idleFactor, isExpected := range map[float64]bool{0: true, 0.79: false} {
		f := newDetectorFleet(t, 0, time.Second, 0)
		f.idleEdgeCount, f.idleFactor = fleetEdgeCount-1, idleFactor
		ordinaryFactor := 0.8 - idleFactor
		f.sendTraffic(33*time.Second, ordinaryFactor)
		f.sendTraffic(1500*time.Millisecond, ordinaryFactor+1)
		if f.sendTraffic(17*time.Second, ordinaryFactor); (f.findVictim().Rule != "") != isExpected {
			t.Errorf("with %g times the threshold on other edges the alert is %+v; if the burst has fired, the bug is gone", idleFactor, f.findVictim())
		}
	}
}

// Each edge takes most of the burst to tell its quarter from the noise of the key's ordinary traffic.
func TestKnownBugSpreadBurstFiresNothing(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	f.sendTraffic(33*time.Second, 0.8)
	f.sendTraffic(1500*time.Millisecond, 1.6)
	if f.sendTraffic(17*time.Second, 0.8); f.findVictim().Rule != "" {
		t.Error("a burst over four edges has fired, so the bug is gone")
	}
}

// The reports cannot show that the key was under the threshold between the pulses.
func TestKnownBugPulsesSatisfyForIfNoWindowProvesTheirGaps(t *testing.T) {
	for name, test := range map[string]struct{ factor, idleFactor float64 }{
		"0.9 times the threshold on their edge":  {0.9, 0},
		"0.5 times the threshold on other edges": {0.01, 0.5},
	} {
		f := newDetectorFleet(t, 0, time.Second, 30*time.Second)
		f.idleEdgeCount, f.idleFactor = fleetEdgeCount-1, test.idleFactor
		if f.sendPulses(test.factor); f.findVictim().Rule == "" {
			t.Errorf("pulses beside %s fire nothing, so the bug is gone", name)
		}
	}
}
