package signature_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/lab/attack"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// BenchmarkVerification compares the verifying draw with that of the search. Each time includes that of all edges, on one core.
func BenchmarkVerification(b *testing.B) {
	for _, size := range []struct{ edgeCount, victimCount int }{{40, 1}, {4000, 1}, {4000, evidence.MaxSubjectCount}} {
		b.Run(fmt.Sprintf("edges=%d/victims=%d", size.edgeCount, size.victimCount), func(b *testing.B) {
			fleet, err := attack.NewFleet(size.edgeCount, 1)
			testkit.RequireNoError(b, err)
			var clients, floods []attack.Load
			var subjects []evidence.Subject
			for index := range size.victimCount {
				victim := netip.AddrFrom4([4]byte{198, 18, 7, byte(index)})
				flood := findShape("memcached").Modify(func(p *attack.Packet, _ *rand.Rand) { p.Destination = victim })
				clients = append(clients, attack.Load{Generate: generateClients(victim.String(), 0.1, 40), Rate: 20_000, EdgeCount: size.edgeCount})
				floods = append(floods, attack.Load{Generate: flood, Rate: 100_000, EdgeCount: size.edgeCount})
				subjects = append(subjects, newSubject(map[traffic.Dimension]string{traffic.DstAddr: victim.String()}))
			}
			fleet.RecordEpoch(labelledEpoch-2, 0.02, clients...)
			fleet.RecordEpoch(labelledEpoch, 0.02, append(clients, floods...)...)
			collector := evidence.Collector{LoadCustomers: func() (*customer.Map, error) { return new(customer.Map), nil }, Random: rand.New(rand.NewPCG(1, 1))}
			collector.Draw = func(_ context.Context, scope aggregate.Scope, query draw.Query) (draw.Reply, int) {
				name, start := map[bool]string{true: "search", false: "verify"}[scope.Region != ""], time.Now()
				reply := fleet.Draw(query)
				b.ReportMetric(float64(time.Since(start).Milliseconds()), name+"-ms")
				b.ReportMetric(float64(reply.CallCount), name+"-calls")
				b.ReportMetric(float64(len(query.Encode())), name+"-query-bytes")
				return reply, size.edgeCount
			}
			for b.Loop() {
				outcomes, cost, err := collector.Collect(b.Context(), aggregate.Scope{Region: "all"}, subjects)
				if testkit.RequireNoError(b, err); !outcomes[0].HasVerdict(signature.Attack) {
					b.Fatalf("the signature is %q, expected a proved rule", outcomes[0].Signature.Summary)
				}
				b.ReportMetric(float64(cost), "budget-requests")
			}
		})
	}
}
