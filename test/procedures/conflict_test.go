package procedures

import (
	"cmp"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A clone that states no counts, as a suspended host does, is taken to be as busy as the first host.
func TestConflictLowersTheShareOfEverySource(t *testing.T) {
	t.Parallel()
	for _, isLate := range []bool{false, true} {
		for _, clonePacketCount := range []uint64{300, 0} {
			t.Run(fmt.Sprintf("late=%t,packets=%d", isLate, clonePacketCount), func(t *testing.T) {
				t.Parallel()
				testcluster.Run(t, func(t *testing.T) { checkConflictShare(t, isLate, clonePacketCount) })
			})
		}
	}
}

// With isLate, the clone's summaries arrive after the retention of the first ones.
func checkConflictShare(t *testing.T, isLate bool, clonePacketCount uint64) {
	var options testcluster.Options
	if isLate {
		options.Retention = time.Minute
	}
	w := &world{t: t, Cluster: testcluster.Start(t, options)}
	listFlows := func(packetCount uint64) func(traffic.Epoch, traffic.Direction) []testcluster.Flow {
		flow := testcluster.GenerateFlows(0, 1, 0, traffic.Ingress)[0]
		flow.Packets, flow.Bytes = packetCount, 100*packetCount
		return func(traffic.Epoch, traffic.Direction) []testcluster.Flow {
			return []testcluster.Flow{flow}[:min(packetCount, 1)]
		}
	}
	host := w.NewHost("a")
	host.ListFlows = listFlows(100)
	testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "ams"}))
	host.Start()
	time.Sleep(30 * time.Second)
	clone := host.NewClone()
	defer clone.Stop()
	other := w.NewHost("a")
	clone.Index, clone.Config.Dial = other.Index, other.Config.Dial // It gets routes of its own.
	clone.ListFlows = listFlows(clonePacketCount)
	expectedShare := 100 / (100 + float64(cmp.Or(clonePacketCount, 100)))
	period := w.runOutage(func() {
		clone.Start()
		time.Sleep(20 * time.Second)
		clone.SetCutOff(true)
	}, func() {
		time.Sleep(2 * time.Minute)
		clone.SetCutOff(false)
	})
	for _, parameters := range []string{
		"dimension=dst_port", "dimension=dst_port&measure=bytes", "dimension=edge", "dimension=edge&measure=bytes", "dimension=protocol&source=rows", "dimension=protocol&source=rows&measure=bytes",
	} {
		answer := w.query(parameters + period)
		coverage := answer.Coverage
		if len(coverage.Missing) > 0 || len(coverage.Degraded) != 1 || coverage.Degraded[0].Reason != traffic.ReasonIdentityConflict {
			t.Fatalf("%s has the coverage %+v, expected only a conflict", parameters, coverage)
		}
		if coverage.IsLoadUnknown || math.Abs(coverage.EstimatedTrafficShare-expectedShare) > 0.01 {
			t.Errorf("%s has the share %g with load_unknown=%t, expected a known share of %g", parameters, coverage.EstimatedTrafficShare, coverage.IsLoadUnknown, expectedShare)
		}
		if result := answer.Results[0]; result.Upper < answer.Total*float64(100+clonePacketCount)/100 {
			t.Errorf("%s gives %+v, expected an upper bound that includes the clone", parameters, result)
		}
	}
}
