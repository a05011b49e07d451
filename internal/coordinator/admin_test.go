package coordinator_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// forwardChange sends value to the node as another shard's coordinator would. It returns a
// function that delivers the same message again, as a hedged copy that was delayed.
func (n *testNode) forwardChange(methodName string, value any) (deliverCopy func() error) {
	t := n.cluster.t
	client := peer.NewClient(n.dialPeers().NewTransport(n.config.Peer.Listen))
	version := must(client.ReadCatalogVersion(t.Context(), &emptypb.Empty{})).Version
	deliverCopy = func() (err error) {
		switch methodName {
		case "SetContract":
			_, err = peercall.CommitContract.Call(t.Context(), client, peercall.Change[contract.Contract]{BaseVersion: version, Value: value.(contract.Contract)})
		case "SetCustomers":
			_, err = peercall.CommitCustomers.Call(t.Context(), client, &peerpb.CustomersRequest{BaseVersion: version, Csv: value.([]byte)})
		case "RemoveEdges":
			_, err = peercall.CommitRemoval.Call(t.Context(), client, peercall.Change[[]string]{BaseVersion: version, Value: value.([]string)})
		case "AddEdges":
			_, err = peercall.CommitEnrollment.Call(t.Context(), client, peercall.Change[[]api.NewEdge]{BaseVersion: version, Value: value.([]api.NewEdge)})
		}
		return err
	}
	testkit.RequireNoError(t, deliverCopy())
	return deliverCopy
}

// dialPeers returns a pool that has the node's certificate.
func (n *testNode) dialPeers() *peer.Pool {
	pool := peer.NewPool(n.loadReplicaConfig().DialOptions, nil)
	n.cluster.t.Cleanup(pool.Close)
	return pool
}

func TestDelayedCopyOfChangeDoesNotUndoLaterChange(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		node := startCluster(t, 0, 1).nodes[0]
		ctx := t.Context()
		node.enroll("fra-1")
		looser := contract.Default()
		tighter := contract.Default()
		looser.Fleet.RelativeError = 0.08
		tighter.Fleet.RelativeError = 0.04
		for _, test := range []struct {
			methodName  string
			value       any
			changeLater func()
		}{
			{"SetContract", looser, func() { must(node.client.SetContract(ctx, tighter, false)) }},
			{"SetCustomers", []byte("10.0.0.0/8,A\n"), func() { must(node.client.SetCustomers(ctx, []byte("10.0.0.0/8,B\n"))) }},
			{"RemoveEdges", []string{"fra-1"}, func() { node.enroll("fra-1") }},
			{"AddEdges", []api.NewEdge{{Name: "fra-2", Region: "fra", TokenHash: pki.HashToken("token")}}, func() {
				testkit.RequireNoError(t, node.client.RemoveEdges(ctx, []string{"fra-2"}))
			}},
		} {
			deliverCopy := node.forwardChange(test.methodName, test.value)
			node.enroll("ams-" + test.methodName)
			if err := deliverCopy(); err != nil {
				t.Errorf("a copy of %s after an unrelated change returned %v, expected success", test.methodName, err)
			}
			test.changeLater()
			if err := deliverCopy(); !errors.Is(err, errortype.ErrConflict) {
				t.Errorf("a copy of %s after a later change returned %v, expected ErrConflict", test.methodName, err)
			}
		}
		if actual := must(node.client.Contract(ctx)).Fleet.RelativeError; actual != tighter.Fleet.RelativeError {
			t.Errorf("the fleet's relative_error is %g, expected %g", actual, tighter.Fleet.RelativeError)
		}
	})
}

// A suspended machine's clocks omit that time, and so do the readings that it has of the others.
func TestSuspendedCoordinatorDoesNotBackdateRemoval(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		c.nodes[0].enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch, midEpoch)
		const suspension = 4 * traffic.EpochDuration
		c.nodes[0].skew.Store(-int64(suspension))
		c.unixNano.Add(int64(suspension))
		testkit.RequireNoError(t, c.nodes[0].client.RemoveEdges(t.Context(), []string{"fra-2"}))
		c.nodes[0].skew.Store(0)
		c.endEpoch(firstEpoch+4, midEpoch)
		c.expectCount(firstEpoch+4, 0, newGap("fra-1", traffic.ReasonNoSummary), newGap("fra-2", traffic.ReasonNoSummary))
	})
}

// recordChanges returns a client whose requests pass a proxy, and a function that delivers its last change again.
func (n *testNode) recordChanges() (_ *client.Client, deliverCopy func() int) {
	t := n.cluster.t
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(n.config.APIURL())))
	proxy.Transport = newTransport()
	var recorded atomic.Pointer[[]byte]
	serverURL := startHTTPServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			recorded.Store(new(must(httputil.DumpRequest(r, true))))
		}
		proxy.ServeHTTP(w, r)
	}))
	proxied := newClient(client.Config{URLs: []string{serverURL}, Token: n.client.Config().Token})
	t.Cleanup(proxied.Close)
	return proxied, func() int {
		response := httptest.NewRecorder()
		request := must(http.ReadRequest(bufio.NewReader(bytes.NewReader(*recorded.Load()))))
		proxy.ServeHTTP(response, request)
		return response.Code
	}
}

func TestDelayedRequestDoesNotUndoLaterChange(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		node := startCluster(t, 0, 1).nodes[0]
		ctx := t.Context()
		node.enroll("fra-1")
		proxied, deliverCopy := node.recordChanges()
		for name, change := range map[string]func(*client.Client, int) error{
			"contract": func(c *client.Client, value int) error {
				proposed := contract.Default()
				proposed.Fleet.RelativeError += float64(value) / 100
				_, err := c.SetContract(ctx, proposed, false)
				return err
			},
			"customers": func(c *client.Client, value int) error {
				_, err := c.ChangeCustomers(ctx, fmt.Appendf(nil, "10.%d.0.0/16,A\n", value), api.CustomerMapOptions{})
				return err
			},
			"update": func(c *client.Client, value int) error {
				_, err := c.UpdateEdges(ctx, []api.EdgeUpdate{{Name: "fra-1", PeakPacketRate: float64(value)}})
				return err
			},
			"alerts": func(c *client.Client, value int) error {
				_, err := c.SetAlerts(ctx, alert.Config{Rules: []alert.Rule{{Name: "a", Dimension: traffic.DstPort, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: float64(value)}}}})
				return err
			},
		} {
			testkit.RequireNoError(t, change(proxied, 1))
			if actual := deliverCopy(); actual != http.StatusOK {
				t.Errorf("a repeated request for the %s has status %d, expected success", name, actual)
			}
			testkit.RequireNoError(t, change(node.client, 2))
			if actual := deliverCopy(); actual != http.StatusConflict {
				t.Errorf("a request for the %s after a later change has status %d, expected a conflict", name, actual)
			}
		}
	})
}
