package uplink

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestSlowReplyDoesNotHideAnOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l link
		probe := func(roundTrip time.Duration) {
			l.isProbeRequested = true
			id := l.startProbe(time.Now(), time.Now())
			time.Sleep(roundTrip)
			l.recordClock(&ingestpb.ClockReply{ProbeId: id, UnixNanoseconds: time.Now().UnixNano()})
		}
		probe(time.Millisecond)
		probe(7 * time.Second)
		if (Clocks{readings: []clockReading{l.clock}}).Judge(time.Now().Add(4*time.Second)) != ClockWrong || !l.isProbeRequested {
			t.Errorf("after a slow reply the reading is %+v, expected it to show an offset of 4 s and another probe", l.clock)
		}
		for range maxSlowProbeCount {
			probe(time.Second)
		}
		if l.clock.roundTrip != time.Second || l.isProbeRequested {
			t.Errorf("on a slow link the reading is %+v, expected the newest and no further probe", l.clock)
		}
	})
}

func TestOnlyALeaderOrAMajorityOfReadingsConfirmsAClock(t *testing.T) {
	now := time.Now()
	right, ahead := clockReading{coordinatorTime: now, receivedAt: now}, clockReading{coordinatorTime: now.Add(time.Minute), receivedAt: now}
	for name, test := range map[string]struct {
		readings  [3]clockReading
		leaderAge time.Duration
		expected  ClockState
	}{
		"one without a quorum":                     {[3]clockReading{right}, 0, ClockPlausible},
		"only the leader":                          {[3]clockReading{right}, time.Minute, ClockRight},
		"a leader that no other clock agrees with": {[3]clockReading{{coordinatorTime: now, receivedAt: now, isUncorroborated: true}}, time.Minute, ClockPlausible},
		"only a new leader":                        {[3]clockReading{right}, time.Second, ClockPlausible},
		"a tie":                                    {[3]clockReading{right, ahead}, time.Minute, ClockPlausible},
		"two without a leader":                     {[3]clockReading{right, right}, 0, ClockRight},
		"two of three":                             {[3]clockReading{ahead, right, right}, time.Minute, ClockRight},
	} {
		var u Uplink
		for _, reading := range test.readings {
			l := new(link)
			l.clock, u.links = reading, append(u.links, l)
		}
		if test.leaderAge > 0 {
			u.leader, u.ledSince = u.links[0], now.Add(-test.leaderAge)
		}
		if actual := u.ReadClocks().Judge(time.Now()); actual != test.expected {
			t.Errorf("%s: the state is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestLoopbackAddressBesideAnAdvertisedOneIsNoSecondCoordinator(t *testing.T) {
	for otherAddresses, expected := range map[string]ClockState{
		"203.0.113.10:7701":                   ClockRight,
		"203.0.113.10:7701 203.0.113.11:7701": ClockPlausible,
		"127.0.0.1:7704":                      ClockPlausible,
	} {
		local := &link{address: "127.0.0.1:7701"}
		local.clock = clockReading{coordinatorTime: time.Now(), receivedAt: time.Now(), isUncorroborated: true}
		u := Uplink{links: []*link{local}}
		for address := range strings.FieldsSeq(otherAddresses) {
			u.links = append(u.links, &link{address: address})
		}
		if actual := u.ReadClocks().Judge(time.Now()); actual != expected {
			t.Errorf("while %s is unreachable, the state is %d, expected %d", otherAddresses, actual, expected)
		}
	}
}
