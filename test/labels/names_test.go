package labels

import (
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
)

// After the move and the retention, only the history of shard 1 has the names of the interfaces of ams-1.
func TestInterfaceNamesOutlastTheSummaries(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 3*time.Minute)
		start := time.Now().Truncate(time.Minute).Add(-time.Minute)
		must(f.Admin().MoveRegions(t.Context(), []string{"ams"}, 0))
		previous := f.Shards[1][0]
		previous.Stop()
		previous.Config.Retention = 2 * time.Minute
		previous.Start()
		time.Sleep(4 * time.Minute)
		period := url.Values{"start": {start.Format(time.RFC3339)}, "end": {start.Add(3 * time.Minute).Format(time.RFC3339)}}.Encode()
		f.checkAnswer(f.Admin(), "dimension=edge+interface&region=ams&"+period, true)
		f.checkAnswer(f.Admin(), "dimension=interface+dst_port&region=ams&source=rows&"+period, false)
	})
}
