package scenarios

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// observedConn calls onWrite before each write.
type observedConn struct {
	net.Conn
	onWrite func(address string, byteCount int)
	address string
}

func (c observedConn) Write(data []byte) (int, error) {
	c.onWrite(c.address, len(data))
	return c.Conn.Write(data)
}

type dialFunc = func(context.Context, string) (net.Conn, error)

func observeWrites(dial dialFunc, onWrite func(address string, byteCount int)) dialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return observedConn{connection, onWrite, address}, nil
	}
}

// meteredSite has one coordinator and one relay, and counts what its edges send past the relay.
type meteredSite struct {
	*testcluster.Cluster
	hosts       []*testcluster.Host
	relay       *testcluster.Relay
	directBytes atomic.Int64
}

// newMeteredSite starts neither the edges nor the relay.
func newMeteredSite(t *testing.T) *meteredSite {
	s := &meteredSite{Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1})}
	for index := range 4 {
		host := s.NewHost(fmt.Sprint("edge-", index))
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "fra"}))
		host.Config.Dial = observeWrites(host.Config.Dial, func(address string, byteCount int) {
			if !strings.HasSuffix(address, ":7703") {
				s.directBytes.Add(int64(byteCount))
			}
		})
		s.hosts = append(s.hosts, host)
	}
	var err error
	s.relay, err = s.AddRelay("fra-a", "fra")
	testkit.RequireNoError(t, err)
	return s
}

// start returns once the edges use the relay.
func (s *meteredSite) start() {
	s.relay.Start()
	for _, host := range s.hosts {
		host.Start()
	}
	time.Sleep(4 * traffic.EpochDuration)
	s.directBytes.Store(0)
}

func (s *meteredSite) expectRelayedRows(t *testing.T, first traffic.Epoch) {
	t.Helper()
	answer, err := s.Admin().Query(t.Context(), query.Request{Dimension: traffic.DstPort, Start: first.Start(), End: (first + 6).Start(), ShouldReadRows: true, Limit: 1})
	testkit.RequireNoError(t, err)
	if answer.Partial || s.directBytes.Load() > 0 {
		t.Errorf("the edges have sent %d bytes directly, expected none, and the rows have the coverage %+v", s.directBytes.Load(), answer.Coverage)
	}
}

// A minute of the site's rows takes several times as long as the relay waits for a silent coordinator.
func TestEdgesStayOnARelayWhoseUplinkIsFull(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		const bytesPerSecond = 4000
		s := newMeteredSite(t)
		s.relay.Config.Dial = observeWrites(s.relay.Config.Dial, func(_ string, byteCount int) {
			time.Sleep(time.Duration(byteCount) * time.Second / bytesPerSecond)
		})
		for _, host := range s.hosts {
			host.ListFlows = func(epoch traffic.Epoch, _ traffic.Direction) []testcluster.Flow {
				flows := slices.Repeat(testcluster.StandardFlows[:1], 1500)
				for index := range flows {
					mixed := uint64(index+1) * uint64(epoch+traffic.Epoch(host.Index)) * 0x9e3779b97f4a7c15
					flows[index].SrcPort, flows[index].Packets, flows[index].Bytes = uint16(mixed>>48), 1, 64+mixed>>20%1400
				}
				return flows
			}
		}
		s.start()
		// Until its first slow write has ended, the relay cannot tell this uplink from one that is cut.
		time.Sleep(90 * time.Second)
		s.directBytes.Store(0)
		first := traffic.EpochAt(time.Now())
		time.Sleep(3 * time.Minute)
		s.expectRelayedRows(t, first)
	})
}

// The relay connects two seconds after its edges could, as when its SYN is the last to be repeated.
func TestSiteReturnsToItsRelayAfterAnOutageWithoutHandshakes(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		s := newMeteredSite(t)
		s.start()
		setCutOff := func(isCutOff bool) {
			for _, host := range s.hosts {
				host.SetRouteBlocked(s.ListNodes()[0], isCutOff)
			}
		}
		first := traffic.EpochAt(time.Now())
		setCutOff(true)
		s.relay.SetCutOff(true)
		time.Sleep(time.Minute)
		setCutOff(false)
		time.Sleep(2 * time.Second)
		s.relay.SetCutOff(false)
		time.Sleep(2 * time.Minute)
		s.expectRelayedRows(t, first)
	})
}

// Each direct dial takes a second, as when its first SYN is lost.
func TestSlowDialDoesNotWaitForAStoppedRelay(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		s := newMeteredSite(t)
		for _, host := range s.hosts {
			dial := host.Config.Dial
			host.Config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if !strings.HasSuffix(address, ":7703") {
					time.Sleep(time.Second)
				}
				return dial(ctx, address)
			}
		}
		s.start()
		epoch := traffic.EpochAt(time.Now()) + 1
		time.Sleep(time.Until(epoch.End().Add(-500 * time.Millisecond)))
		s.relay.Stop()
		time.Sleep(time.Until(epoch.End().Add(3 * time.Second)))
		if s.directBytes.Load() == 0 {
			t.Error("no edge has connected directly 3 s after the boundary")
		}
	})
}
