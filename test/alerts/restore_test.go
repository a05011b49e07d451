package alerts

import (
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// See journal/bugs/restore-leaves-alert-firing.md.

func TestRestoreOfTheFirstShardResolvesItsLostAlert(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1")
		f.setRules(newRule("Fleet", "", ""))
		backup := f.takeBackup(0)
		f.scheduleFlood("ams-1", 6)
		time.Sleep(30 * time.Second)
		f.CutShardPower(0)
		time.Sleep(time.Minute)
		f.recoverShard(backup)
		time.Sleep(2 * time.Minute)
		f.expectFirings("Fleet 443 unrecorded", "Fleet 443 fallback_shard=1 handed_over", "Fleet 443 late")
	})
}

// The first recovery is dated an hour ahead, so the second has a lower generation. So has a deposed shard beside a live one.
func TestRestoreResolvesAnAlertOfALaterGenerationUnlessThatStillPosts(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1")
		f.setRules(newRule("Fleet", "", ""))
		backup, n := f.takeBackup(0), f.Shards[0][0]
		f.CutShardPower(0)
		n.SetClockOffset(time.Hour)
		testkit.RequireNoError(t, f.RestoreShard(backup))
		n.SetClockOffset(0)
		f.activateShard(0)
		f.scheduleFlood("fra-1", 6)
		time.Sleep(30 * time.Second)
		f.CutShardPower(0)
		time.Sleep(time.Minute)
		f.recoverShard(backup)
		time.Sleep(30 * time.Second)
		f.mutex.Lock()
		live := post{Labels: map[string]string{"alertname": "Live"}, Annotations: map[string]string{"sender": f.posts[0].Annotations["sender"]}, EndsAt: time.Now().Add(24 * time.Hour)}
		f.posts = append(f.posts, live)
		f.mutex.Unlock()
		time.Sleep(2 * time.Minute)
		active := slices.DeleteFunc(f.listActive(), func(p post) bool { return p.Labels["late"] != "" })
		if len(active) != 1 || active[0].Labels["alertname"] != "Live" {
			t.Errorf("the active alerts are %v, expected only that of the live generation", active)
		}
	})
}

func TestRestoreOfAFurtherShardResolvesItsLostFallbackAlert(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1")
		f.setRules(newRule("Fleet", "", ""))
		backup := f.takeBackup(1)
		f.StopShard(0)
		f.scheduleFlood("ams-1", 6)
		time.Sleep(30 * time.Second)
		f.StopShard(1)
		f.StartShard(0)
		time.Sleep(time.Minute)
		f.recoverShard(backup)
		time.Sleep(3 * time.Minute)
		f.expectFirings("Fleet 443 fallback_shard=1 unrecorded", "Fleet 443 late")
	})
}

func TestRestoreResolvesNoFloodThatGoesOnAndNoAlertOfAnotherSender(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1")
		rule := newRule("Held", "", "")
		rule.For = alert.Duration(90 * time.Second)
		f.setRules(rule)
		backup := f.takeBackup(0)
		f.scheduleFlood("fra-1", 100)
		time.Sleep(2 * time.Minute)
		f.CutShardPower(0)
		foreign := post{Labels: map[string]string{"alertname": "Foreign", "key": "80"}, Annotations: map[string]string{"sender": "0123456789abcdef/0/0"}}
		f.mutex.Lock()
		f.posts = append(f.posts, foreign)
		f.mutex.Unlock()
		f.recoverShard(backup)
		time.Sleep(4 * time.Minute)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, received := range f.posts {
			if received.Annotations["resolution"] != "" {
				t.Errorf("Alertmanager has received the resolution %v", received)
			}
		}
	})
}

// The backup has a firing alert, which the live cluster clears before the drill starts.
func TestRestoreDrillSendsNoAlertOfItsBackup(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1")
		f.setRules(newRule("Fleet", "", ""))
		f.scheduleFlood("fra-1", 6)
		time.Sleep(30 * time.Second)
		backup := f.takeBackup(0)
		time.Sleep(3 * time.Minute)
		f.expectFirings("Fleet 443 cleared")
		f.StopShard(0) // It would repeat the resolution.
		startTime := time.Now()
		_, err := f.StartDrill(backup)
		testkit.RequireNoError(t, err)
		time.Sleep(3 * time.Minute)
		if _, last := f.listFirings(); len(last) != 1 || last[0].receivedAt.After(startTime) {
			t.Errorf("the last posts are %+v, expected none after the drill's start at %s", last, startTime)
		}
	})
}
