package scenarios

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The relay has carried the host's last summary, and still answers its pings.
func TestLeavingHostDeliversItsRowsPastARelayThatIsCutOff(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
		testkit.RequireNoError(t, c.CreateJoinToken("fra", "fra", time.Hour))
		host := c.NewHost("host-1")
		host.UseJoinToken("fra")
		host.Config.Join.ShouldLeave = func() bool { return true }
		host.Start()
		time.Sleep(traffic.EpochDuration)
		relay, err := c.AddRelay("fra-a", "fra")
		testkit.RequireNoError(t, err)
		relay.Start()
		last := traffic.EpochAt(time.Now()) + 4
		time.Sleep(time.Until(last.Start()) + traffic.EpochDuration/2)
		host.Interrupt()
		time.Sleep(time.Until(last.End()) + 50*time.Millisecond)
		relay.SetCutOff(true)
		host.WaitForExit()
		time.Sleep(2 * time.Minute)
		answer, err := c.Admin().Query(t.Context(), query.Request{Dimension: traffic.DstPort, Start: (last - 1).Start(), End: last.End(), ShouldReadRows: true, Limit: 1})
		testkit.RequireNoError(t, err)
		if answer.Partial {
			t.Errorf("the rows of the last epochs have the coverage %+v, expected the host", answer.Coverage)
		}
	})
}
