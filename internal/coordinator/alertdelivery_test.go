package coordinator_test

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// If deliveries took turns, the responsive Alertmanager would get one for each that the other lets time out.
func TestDeliveriesContinueWhileOneAlertmanagerHangs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const minDeliveryCount = 3
		var isHanging, hasOvertaken atomic.Bool
		var deliveryCount atomic.Int32
		hangingURL := startHTTPServer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body) // The server notices a closed connection only after the body.
			deliveryCount.Store(0)
			isHanging.Store(true)
			<-r.Context().Done()
			isHanging.Store(false)
		}))
		responsiveURL := startHTTPServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if isHanging.Load() && deliveryCount.Add(1) >= minDeliveryCount {
				hasOvertaken.Store(true)
			}
		}))
		c := startCluster(t, 0, 1)
		edge := c.nodes[0].enroll("fra-1")[0]
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch, 10_000), accepted)
		rule := httpsRule
		testkit.WaitUntil(t, func() error {
			if hasOvertaken.Load() {
				return nil
			}
			rule.Above += 0.01 // Each change causes a delivery.
			must(c.nodes[0].client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}, Alertmanagers: []string{hangingURL, responsiveURL}}))
			return fmt.Errorf("no %d deliveries have arrived during one that hangs", minDeliveryCount)
		})
	})
}
