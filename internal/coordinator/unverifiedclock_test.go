package coordinator_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestUnverifiedClockMarksRetainedSummaries(t *testing.T) { checkUnverifiedClock(t, 30*time.Minute) }

func TestUnverifiedClockMarksLateSummaries(t *testing.T) { checkUnverifiedClock(t, 2*time.Minute) }

// checkUnverifiedClock cuts an edge off for 25 minutes, and reboots it. Its clock's confirmation expires after 1,000 s.
// The reads are repeated once only history has those epochs.
func checkUnverifiedClock(t *testing.T, retention time.Duration) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Retention: retention})
		h, bootTime := c.NewHost("ams-1"), time.Now()
		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "ams"}))
		boot := func(id string) {
			bootTime = time.Now()
			h.Config.ReadUptime = func() join.Uptime { return join.Uptime{BootID: id, Elapsed: time.Since(bootTime)} }
			h.Start()
		}
		boot("first")
		time.Sleep(2 * time.Minute)
		cutTime := time.Now().Truncate(5 * time.Minute).Add(5 * time.Minute)
		time.Sleep(time.Until(cutTime))
		h.SetCutOff(true)
		time.Sleep(25*time.Minute + 15*time.Second)
		h.Stop()
		h.SetCutOff(false)
		boot("second")
		for _, delay := range []time.Duration{3 * time.Minute, 40 * time.Minute} {
			time.Sleep(delay)
			for offset, isMarked := range map[time.Duration]bool{5 * time.Minute: false, 20 * time.Minute: true} {
				for _, parameters := range []url.Values{{"dimension": {"customer"}}, {"dimension": {"dst_port"}, "region": {"ams"}}} {
					parameters.Set("start", cutTime.Add(offset).Format(time.RFC3339))
					parameters.Set("end", cutTime.Add(offset+5*time.Minute).Format(time.RFC3339))
					answer, err := c.Admin().QueryParameters(t.Context(), parameters)
					testkit.RequireNoError(t, err)
					degraded := answer.Coverage.Degraded
					hasMark := len(degraded) == 1 && degraded[0].Reason == traffic.ReasonClockUnverified && degraded[0].EpochCount == 30
					if answer.Partial != isMarked || hasMark != isMarked || len(answer.Coverage.Missing) > 0 {
						t.Errorf("after %s: %v has the coverage %+v, expected the mark: %t", delay, parameters, answer.Coverage, isMarked)
					}
					parameters.Set("step", "5m")
					series, err := c.Admin().Series(t.Context(), parameters)
					testkit.RequireNoError(t, err)
					if len(series.Points) != 1 || series.Points[0].Partial != isMarked {
						t.Errorf("after %s: %v has the points %+v, expected one that is partial: %t", delay, parameters, series.Points, isMarked)
					}
				}
			}
		}
	})
}
