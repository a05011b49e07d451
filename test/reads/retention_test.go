package reads

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A coordinator learns what another shard retains from its reports, which are seconds old.
func TestRangeStaysCompleteWhileAnotherShardDeletesItsEpochs(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 8*time.Minute)
		other := f.Shards[1][0]
		other.Stop()
		other.Config.Retention = time.Minute
		other.Start()
		start := time.Now().Truncate(time.Minute).Add(-5*time.Minute + traffic.EpochDuration)
		time.Sleep(2 * time.Second)
		for range 600 {
			for _, text := range []string{"dimension=dst_port&key=443", "dimension=dst_port&key=443&region=ams"} {
				answer, err := f.query(text + formatPeriod(start, start.Add(time.Minute)))
				if err != nil || answer.Partial {
					t.Fatalf("at %s, %s returned %+v and %v", time.Now(), text, answer, err)
				}
			}
			time.Sleep(250 * time.Millisecond)
		}
	})
}
