package alerts

import (
	"net/netip"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/detector"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxFallbackDelay is the promise of the manual. Virtual time counts the timeouts, and no computation.
const maxFallbackDelay = 3 * time.Second

var outages = map[string]func(*fleet){
	// CutShardPower stops one member after the other, in seconds. The isolation silences them all at once.
	"power loss": func(f *fleet) { f.SetShardIsolated(0, true); f.CutShardPower(0) },
	"partition":  func(f *fleet) { f.SetShardIsolated(0, true) },
	"no quorum": func(f *fleet) {
		for _, lost := range f.Shards[0][1:] {
			for _, other := range f.ListNodes() {
				lost.SetRouteBlocked(other, true)
				other.SetRouteBlocked(lost, true)
			}
		}
		f.Shards[0][1].CutPower()
		f.Shards[0][2].CutPower()
	},
}

// sendBurst gives the detector of the named host 2.5 times the threshold for 192.0.2.9.
func (f *fleet) sendBurst(name string, duration time.Duration) {
	f.sendSamples(name, duration, traffic.Sample{DstAddr: traffic.AddressFrom(netip.MustParseAddr("192.0.2.9"))})
}

// sendSamples gives the detector of the named host 2.5 times the threshold for each of samples.
func (f *fleet) sendSamples(name string, duration time.Duration, samples ...traffic.Sample) {
	const interval = 50 * time.Millisecond
	for index := range duration / interval {
		var tap detector.Tap
		f.mutex.Lock()
		tap.Reset(f.detectors[name], traffic.EpochAt(time.Now()), 1, nil, uint64(index))
		f.mutex.Unlock()
		for _, sample := range samples {
			if sample.Count = uint32(2.5 * threshold * interval.Seconds()); tap.Select(sample.Count, sample.Bytes) {
				tap.Add(sample, detector.Origin{})
			}
		}
		tap.Flush(0)
		time.Sleep(interval)
	}
}

func (f *fleet) expectFirstPostsWithin(start time.Time) {
	f.t.Helper()
	first, _ := f.listFirings()
	for _, received := range first {
		delay := received.receivedAt.Sub(start)
		if f.t.Logf("%s has arrived after %s", received.Labels["alertname"], delay); delay > maxFallbackDelay || received.Annotations["partial"] != "true" {
			f.t.Errorf("%+v has arrived after %s, expected a partial alert within %s", received, delay, maxFallbackDelay)
		}
	}
}

func TestBurstThatBeginsWithAnOutageOfTheFirstShardNotifiesInTime(t *testing.T) {
	for name, startOutage := range outages {
		t.Run(name, func(t *testing.T) {
			runParallel(t, func(t *testing.T) {
				f := startFleet(t, testcluster.Options{ShardCount: 2, MemberCount: 3}, "fra-1", "ams-1")
				rule := newRule("Burst", "", "")
				rule.Dimension, rule.Window = traffic.DstAddr, alert.Duration(time.Second)
				f.setRules(rule)
				start := time.Now()
				go f.sendBurst("ams-1", 1500*time.Millisecond)
				startOutage(f)
				time.Sleep(5 * time.Second)
				f.expectFirings("Burst 192.0.2.9 fallback_shard=1")
				f.expectFirstPostsWithin(start)
			})
		})
	}
}

func TestFallbackClearsItsOwnRegionsAndHandsOverTheFleet(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2, MemberCount: 3}, "fra-1", "ams-1")
		idle, pulled := newRule("Idle", "", ""), newRule("Address", "ams", "")
		idle.Key, idle.Thresholds, pulled.Dimension = "443", alert.Thresholds{Below: 1.5 * calmRate}, traffic.DstAddr
		f.setRules(newRule("Fleet", "", ""), newRule("Ams", "ams", ""), newRule("Fra", "fra", ""), idle, pulled)
		f.CutShardPower(0)
		f.scheduleFlood("ams-1", 3)
		firstEnd := (traffic.EpochAt(time.Now()) + 1).End()
		time.Sleep(time.Until(firstEnd) + 5*time.Second)
		f.expectFirings("Fleet 443 fallback_shard=1", "Ams 443 fallback_shard=1", "Address 192.0.2.1 fallback_shard=1")
		f.expectFirstPostsWithin(firstEnd)

		// The next leader of the shard has the same firings.
		f.StopShard(1)
		f.StartShard(1)
		time.Sleep(time.Minute)
		f.expectFirings("Fleet 443 fallback_shard=1", "Ams 443 fallback_shard=1 cleared", "Address 192.0.2.1 fallback_shard=1 cleared")

		f.StartShard(0)
		time.Sleep(time.Minute)
		f.expectFirings("Fleet 443 fallback_shard=1 handed_over", "Ams 443 fallback_shard=1 cleared", "Address 192.0.2.1 fallback_shard=1 cleared",
			"Fleet 443 late", "Ams 443 late", "Address 192.0.2.1 late")
	})
}

func TestShardDoesNotFallBackWhileTheFirstShardEvaluates(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 3, MemberCount: 1}, "fra-1", "ams-1")
		f.scheduleFlood("ams-1", 100)
		f.setRules(newRule("Fleet", "", ""))
		f.SetShardIsolated(1, true)
		time.Sleep(30 * time.Second)
		f.StopShard(2)
		f.StartShard(2)
		time.Sleep(30 * time.Second)
		f.expectFirings("Fleet 443")
	})
}

func TestShardFallsBackWhileTheFirstShardCannotCallIt(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1")
		f.setRules(newRule("Fleet", "", ""))
		f.Shards[0][0].SetRouteBlocked(f.Shards[1][0], true)
		f.scheduleFlood("ams-1", 100)
		time.Sleep(time.Minute)
		f.expectFirings("Fleet 443 fallback_shard=1")
		f.Shards[0][0].SetRouteBlocked(f.Shards[1][0], false)
		time.Sleep(30 * time.Second)
		f.expectFirings("Fleet 443 fallback_shard=1 handed_over", "Fleet 443")
	})
}

// The first shard has to pull each epoch of the outage before it knows that the flood has lasted for For.
func TestFallbackWithForFiresUntilTheFirstShardDoes(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1")
		rule := newRule("Held", "", "")
		rule.Dimension, rule.For = traffic.DstAddr, alert.Duration(2*time.Minute)
		f.setRules(rule)
		f.CutShardPower(0)
		f.scheduleFlood("ams-1", 100)
		time.Sleep(3 * time.Minute)
		f.expectFirings("Held 192.0.2.1 fallback_shard=1")
		f.StartShard(0)
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += time.Second {
			time.Sleep(time.Second)
			if _, last := f.listFirings(); len(last) == 1 && last[0].Annotations["resolution"] != "" {
				t.Fatalf("the only alert has ended as %s after %s, expected it to fire until the first shard has one", last[0].Annotations["resolution"], elapsed)
			}
		}
		if _, last := f.listFirings(); last[0].Annotations["resolution"] != string(alert.HandedOver) {
			t.Errorf("the first alert is %+v, expected it to be handed over", last[0])
		}
	})
}

// startDistantFleet returns after a flood on each of two edges of shard 1, of which the second was reported late.
func startDistantFleet(t *testing.T, roundTrip time.Duration) *fleet {
	f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1", "ams-2")
	f.Shards[0][0].SetRoundTrip(f.Shards[1][0], roundTrip)
	f.Shards[1][0].SetRoundTrip(f.Shards[0][0], roundTrip)
	f.setRules(newRule("Live", "", "ams-1"), newRule("Late", "", "ams-2"))
	f.hosts["ams-2"].SetCutOff(true)
	f.scheduleFlood("ams-1", 2)
	f.scheduleFlood("ams-2", 2)
	time.Sleep(time.Minute)
	f.hosts["ams-2"].SetCutOff(false)
	time.Sleep(time.Minute)
	return f
}

func TestDistantShardDoesNotFallBackAndHasLateAlerts(t *testing.T) {
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runParallel(t, func(t *testing.T) {
				f := startDistantFleet(t, roundTrip)
				f.expectFirings("Live 443 cleared", "Late 443 late")
				f.expectLateErrors()
				for range 5 {
					answer, err := f.Admin().Query(t.Context(), query.Request{Dimension: traffic.DstPort})
					testkit.RequireNoError(t, err)
					status, err := f.Admin().Status(t.Context())
					testkit.RequireNoError(t, err)
					for _, shard := range status.Shards {
						if answer.Partial || shard.Leader == "" {
							t.Errorf("the coverage is %+v and the status of a shard %+v, expected every edge and a leader", answer.Coverage, shard)
						}
					}
					time.Sleep(3 * time.Second)
				}
			})
		})
	}
}
