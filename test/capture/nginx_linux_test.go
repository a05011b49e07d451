package capture_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sites has each customer's address, and the size of the file that a client downloads from it.
var sites = map[string]struct {
	address   string
	fileBytes int64
}{"video": {"203.0.113.1", 60 << 20}, "games": {"203.0.113.2", 20 << 20}, "news": {"203.0.113.3", 5 << 20}}

// configureTunnelEnd configures side 1 or 2 of a VXLAN tunnel, in the calling thread's namespace.
// Static neighbors keep ARP off the link.
func configureTunnelEnd(t *testing.T, device string, side int) {
	inputtest.RunIP(t, "link set %s address 02:00:00:00:00:0%d up", device, side)
	inputtest.RunIP(t, "address add 10.99.0.%d/24 dev %s", side, device)
	inputtest.RunIP(t, "neighbor add 10.99.0.%d lladdr 02:00:00:00:00:0%[1]d dev %s", 3-side, device)
	inputtest.RunIP(t, "link add tunnel0 type vxlan id 1 dstport 4789 dev %s local 10.99.0.%d remote 10.99.0.%d", device, side, 3-side)
	inputtest.RunIP(t, "link set tunnel0 address 02:00:00:00:01:0%d up", side)
	inputtest.RunIP(t, "neighbor add 10.98.0.1 lladdr 02:00:00:00:01:0%d dev tunnel0", 3-side)
}

func startNginx(t *testing.T) {
	executable, err := exec.LookPath("nginx")
	if err != nil {
		testkit.SkipUnlessRequired(t, "requires nginx")
	}
	directory := t.TempDir()
	for name, site := range sites {
		path := filepath.Join(directory, name)
		testkit.RequireNoError(t, os.WriteFile(path, nil, 0o600))
		testkit.RequireNoError(t, os.Truncate(path, site.fileBytes))
		inputtest.RunIP(t, "address add %s/32 dev tunnel0", site.address)
	}
	const format = `daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off; sendfile on;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  server { listen 8080; root %s; }
}`
	server := exec.CommandContext(t.Context(), executable, "-e", "stderr", "-p", directory, "-c", testkit.WriteFile(t, "nginx.conf", fmt.Sprintf(format, directory)))
	server.Stderr = t.Output()
	testkit.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
}

// download fetches a customer's file, and leaves the connection open so that no packet follows.
func download(t *testing.T, name string) {
	connection, err := (&net.Dialer{Timeout: 5 * time.Second, KeepAlive: -1}).Dial("tcp", sites[name].address+":8080")
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	testkit.RequireNoError(t, connection.SetDeadline(time.Now().Add(traffic.EpochDuration)))
	_, err = fmt.Fprintf(connection, "GET /%s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", name)
	testkit.RequireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testkit.RequireNoError(t, err)
	defer response.Body.Close()
	if byteCount, err := io.Copy(io.Discard, response.Body); err != nil || byteCount != sites[name].fileBytes {
		t.Fatalf("%s delivered %d bytes with error %v, expected %d", name, byteCount, err, sites[name].fileBytes)
	}
	time.Sleep(300 * time.Millisecond) // for delayed acknowledgements
}

// readLinkBytes returns the counters of the balancer's interface, by the server's direction.
func readLinkBytes(t *testing.T) [traffic.DirectionCount]float64 {
	output, err := exec.Command("ip", "-json", "-stats", "link", "show", "balancer0").Output()
	testkit.RequireNoError(t, err)
	var links []struct {
		Stats64 struct{ RX, TX struct{ Bytes float64 } }
	}
	testkit.RequireNoError(t, json.Unmarshal(output, &links))
	return [...]float64{traffic.Ingress: links[0].Stats64.TX.Bytes, traffic.Egress: links[0].Stats64.RX.Bytes}
}

// The independent counter is that of the link's other end, over each customer's download. The edge draws its own
// seeds, so one interval in 25 misses. A false failure has a probability below 1e-3.
func TestNginxBehindTunnelDeliversEachCustomersBytes(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "starts a cluster")
	inputtest.CreateVethPair(t, "server0", "balancer0")
	configureTunnelEnd(t, "server0", 2)
	inputtest.RunIP(t, "route add 198.51.100.0/24 via 10.98.0.1 dev tunnel0 onlink")
	// Offloaded buffers are split after the egress hook, so that the other end counts wire packets.
	inputtest.RunIP(t, "link set server0 gso_max_segs 1")
	startNginx(t)
	c := startCluster(t, traffic.SketchKeyed)
	customerMap := "prefix,customer\n"
	for name, site := range sites {
		customerMap += site.address + "/32," + name + "\n"
	}
	customers, err := c.Client.SetCustomers(t.Context(), []byte(customerMap))
	testkit.RequireNoError(t, err)
	c.customerEpoch = customers.FirstEpoch

	// This thread becomes the balancer and its client, in a namespace of their own, until the downloads end.
	runtime.LockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	testkit.RequireNoError(t, err)
	defer home.Close()
	testkit.RequireNoError(t, unix.Unshare(unix.CLONE_NEWNET))
	outside, err := os.Open("/proc/thread-self/ns/net")
	testkit.RequireNoError(t, err)
	defer outside.Close()
	enter := func(namespace *os.File) {
		testkit.RequireNoError(t, unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
	}
	_ = os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0) // The kernel may lack IPv6.
	enter(home)
	inputtest.RunIP(t, "link set balancer0 netns /proc/%d/fd/%d", os.Getpid(), outside.Fd())
	_, epoch := c.startEdge(t, "cache", "--interface", "server0", "--direction", "both", "--balancers", "10.99.0.1/32")
	enter(outside)
	configureTunnelEnd(t, "balancer0", 1)
	inputtest.RunIP(t, "address add 198.51.100.7/32 dev tunnel0")
	inputtest.RunIP(t, "route add 203.0.113.0/24 via 10.98.0.1 dev tunnel0 onlink")
	time.Sleep(time.Until(epoch.Start().Add(500 * time.Millisecond)))
	truth := map[string][traffic.DirectionCount]float64{}
	for name := range sites {
		before := readLinkBytes(t)
		download(t, name)
		after := readLinkBytes(t)
		truth[name] = [...]float64{after[0] - before[0], after[1] - before[1]}
	}
	enter(home)
	runtime.UnlockOSThread()

	names := slices.Sorted(maps.Keys(sites))
	missCount := 0
	for _, direction := range traffic.BothDirections.List() {
		request := query.Request{Direction: direction, Dimension: traffic.Customer, Measure: traffic.Bytes, Keys: names}
		answer := c.waitForAnswer(t, "cache", epoch, request)
		var expectedTotal float64
		for _, result := range answer.Results {
			expected := truth[result.Key][direction]
			expectedTotal += expected
			t.Logf("%s of %s: %.0f bytes, estimated as %.0f in [%.0f, %.0f]", direction, result.Key, expected, result.Estimate, result.Lower, result.Upper)
			if expected < result.Lower || expected > result.Upper {
				missCount++
			}
			if width := result.Upper - result.Lower; math.Abs(result.Estimate-expected) > 1.25*width || direction == traffic.Egress && width > expected/2 {
				t.Errorf("%s of %s is %+v, expected a narrow interval near %.0f", direction, result.Key, result, expected)
			}
		}
		if answer.Partial || answer.Direction != direction || answer.Total != expectedTotal {
			t.Errorf("%s has %.0f bytes with coverage %+v, expected all of %.0f", answer.Direction, answer.Total, answer.Coverage, expectedTotal)
		}
		for dimension, expected := range map[traffic.Dimension]string{traffic.SrcPrefix: "198.51.100.0/24", traffic.DstPort: "8080", traffic.Protocol: "tcp"} {
			if top := c.waitForAnswer(t, "cache", epoch, query.Request{Direction: direction, Dimension: dimension}); len(top.Results) != 1 || top.Results[0].Key != expected {
				t.Errorf("%s by %s is %+v, expected only %s", direction, dimension, top.Results, expected)
			}
		}
	}
	if missCount > 2 {
		t.Errorf("%d of 6 intervals miss the true bytes, expected at most 2", missCount)
	}
}
