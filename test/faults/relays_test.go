//go:build linux

package faults

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/lab/loadgen"
	"github.com/rivermark/sketchmon/internal/loopback"
	"github.com/rivermark/sketchmon/internal/relay"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// relayFaults stop processes, so one injector at a time applies them. Edges prefer the first of harness.relays.
var relayFaults = []fault{
	{"kill the first relays", func(i *injector) { i.killAndRestart(i.relays[0]) }},
	{"kill all relays", func(i *injector) { i.killAndRestart(i.relays...) }},
	{"pause the first relays", func(i *injector) { i.pauseProcess(i.relays[0]) }},
	{"cut the first relays off", func(i *injector) { i.holdConditions(i.blockRelay(i.relays[0], listProcesses(i.members))...) }},
	{"cut the first relays from the leader", func(i *injector) { i.holdConditions(i.blockRelay(i.relays[0], i.orderMembers()[:1])...) }},
	// Both relays of a region then send bundles, with different members.
	{"split the edges between the relays", func(i *injector) {
		defer i.imposeConditions(i.blockRelay(i.relays[0], []*process{i.getHost(0), i.getHost(1)})...)()
		time.Sleep(2 * traffic.EpochDuration)
	}},
	{"lose the results of bundles", func(i *injector) {
		leader := i.orderMembers()[0]
		sleepUntilPhase(-200 * time.Millisecond)
		defer i.imposeConditions(&condition{From: leader.Name, To: i.relays[0].Name, IsLossy: true})()
		time.Sleep(time.Second)
		i.holdFault()
	}},
}

func (i *injector) blockRelay(relay *process, others []*process) (blocks []*condition) {
	for _, other := range others {
		blocks = append(blocks, i.blockBothWays(relay.Name, other.Name)...)
	}
	return blocks
}

// startRelays gives every region one relay in each of two processes, and adds them to config.
func (c *harness) startRelays(config *edgeHostConfig) {
	config.Relays = map[string]credential.Relay{}
	for rank := range loadgen.RelaysPerSite {
		name, own := fmt.Sprint("relays-", rank), *config
		var relays []api.Relay
		for _, region := range c.workload.ListRegions() {
			reservation, err := loopback.Reserve(0)
			c.requireNoError(err)
			c.t.Cleanup(reservation.Release)
			relays = append(relays, loadgen.Site{Region: region}.DescribeRelay(rank, reservation.Address))
		}
		c.requireNoError(waitUntil(func() error { return c.client.AddRelays(c.t.Context(), relays, config.CredentialDirectory) }))
		own.Relays, own.RunsRelays = map[string]credential.Relay{}, true
		for _, added := range relays {
			loaded, err := credential.LoadRelay(client.RelayCredentialPath(config.CredentialDirectory, added.Name))
			c.requireNoError(err)
			own.Relays[added.Address], config.Relays[added.Address], config.CoordinatorNames[added.Address] = loaded, loaded, name
		}
		c.relays = append(c.relays, c.newProcess(name, "", &childConfig{Name: name, Edges: &own}, c.childBinary))
	}
	startProcesses(c.relays...)
}

// hostRelays runs production relays, and records their bundles.
func (c *child) hostRelays() error {
	h := &edgeHost{child: c}
	encoding.RegisterCodecV2(bundleCodec{encoding.GetCodecV2("proto"), h, relaylink.NewCodec(1)})
	group, ctx := errgroup.WithContext(context.Background())
	for address, own := range c.Edges.Relays {
		group.Go(func() error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			return relay.Run(ctx, relay.Config{Credential: own, Dial: h.dialCoordinator}, listener)
		})
	}
	return group.Wait()
}

// bundleCodec records each bundle before gRPC can send it.
type bundleCodec struct {
	encoding.CodecV2
	host    *edgeHost
	batches *relaylink.Codec
}

func (c bundleCodec) Marshal(value any) (mem.BufferSlice, error) {
	batch, _ := value.(*ingestpb.RelayBatch)
	frames, err := c.batches.ListFrames(batch)
	if err != nil {
		panic(err)
	}
	for _, frame := range frames {
		if sent := frame.GetBundle(); sent != nil {
			if err := c.host.emitShares(bundle.Bundle{Tables: sent.GetTables(), Records: sent.GetRecords()}); err != nil {
				panic(err) // the relay would only reconnect
			}
		}
	}
	return c.CodecV2.Marshal(value)
}

// emitShares divides the site's estimate of probePort among the members of sent, in proportion to their own.
func (h *edgeHost) emitShares(sent bundle.Bundle) error {
	members, err := bundle.Decode(sent)
	if err != nil {
		return err
	}
	for _, direction := range members[0].Directions.List() {
		site, err := h.describeSummary(members[0].Member.Site.SelectDirection(direction), 0)
		weights, weightSum := make([]float64, len(members)), 0.0
		for index := 0; index < len(members) && err == nil; index++ {
			var own *sentSummary
			own, err = h.describeSummary(members[index].SelectDirection(direction), 0)
			weights[index] = own.ProbeEstimate + 1
			weightSum += weights[index]
		}
		if err != nil {
			return err
		}
		for index, member := range members {
			h.emitEvent(edgeEvent{Edge: member.Edge, Epoch: member.Epoch, Direction: direction, SiteShare: new(site.ProbeEstimate * weights[index] / weightSum)})
		}
	}
	return nil
}

// tapRelay returns a connection that leads to socket, and records its frames. It ends TLS with the relay's own key.
func (h *edgeHost) tapRelay(socket net.Conn, own credential.Relay) (net.Conn, error) {
	serverConfig, err := relaylink.NewServerConfig(own.Token)
	if err != nil {
		return nil, err
	}
	edgeEnd, tapEnd := net.Pipe()
	toEdge, toRelay := tls.Server(tapEnd, serverConfig), tls.Client(socket, relaylink.NewClientConfig(relaylink.DerivePublicKey(own.Token)))
	copyFrames := func(source, destination net.Conn, record func(*ingestpb.RelayFrame) (afterWrite func(), _ error)) {
		defer socket.Close()
		defer tapEnd.Close()
		for reader := relaylink.NewFrameReader(source); ; {
			frame, err := reader.ReadFrame(func() int { return relaylink.MaxFrameBytes })
			if err != nil {
				return
			}
			afterWrite, err := record(frame)
			if err != nil {
				panic(err) // the edge would only reconnect
			}
			if relaylink.WriteFrames(destination, frame) != nil {
				return
			}
			if afterWrite != nil {
				afterWrite()
			}
		}
	}
	go copyFrames(toEdge, toRelay, func(frame *ingestpb.RelayFrame) (func(), error) {
		if open := frame.GetOpen(); open != nil {
			go copyFrames(toRelay, toEdge, func(frame *ingestpb.RelayFrame) (func(), error) {
				var message ingestpb.CoordinatorMessage
				err := proto.Unmarshal(removeTag(frame.GetMessage()), &message)
				h.emitAcknowledgements(traffic.EdgeID(open.GetEdgeId()), &message)
				return nil, err
			})
		}
		return h.recordEdgeFrame(frame)
	})
	return tappedConn{edgeEnd, socket}, nil
}

// tappedConn also closes the tap's socket, which a block may keep the tap from using.
type tappedConn struct {
	net.Conn
	socket net.Conn
}

func (c tappedConn) Close() error {
	_ = c.socket.Close() // The tap may have closed it.
	return c.Conn.Close()
}

func removeTag(sealed []byte) []byte { return sealed[:max(0, len(sealed)-relaylink.TagBytes)] }

func (h *edgeHost) recordEdgeFrame(frame *ingestpb.RelayFrame) (afterWrite func(), _ error) {
	crash := func() { h.crashAt(crashAfterSending, 0) }
	if feed := frame.GetFeed(); feed != nil {
		record, err := summary.DecodeRecord(bundle.FindRecord(feed.GetData()))
		if err != nil {
			return nil, err
		}
		return crash, h.emitSent(record, edgeEvent{ProtocolDigest: record.Member.Digest, IsFeed: true}, record.Member.Digest)
	}
	var message ingestpb.EdgeMessage
	if err := proto.Unmarshal(removeTag(frame.GetMessage()), &message); err != nil {
		return nil, err
	}
	if len(message.GetSummary()) > 0 {
		afterWrite = crash
	}
	return afterWrite, h.recordEdgeMessage(&message)
}

// addSent records a summary or a feed. Those with one digest stand for the same summary, and differ only in their rounding.
func (h *summaryHistory) addSent(sent sentSummary, isFeed bool) {
	if h.isFed = h.isFed || isFeed; !isFeed {
		h.summableEstimates = append(h.summableEstimates, sent.ProbeEstimate)
	}
	if h.isFed && slices.ContainsFunc(h.sent, func(other sentSummary) bool { return other.Digest == sent.Digest }) {
		h.relayedEstimates = append(h.relayedEstimates, sent.ProbeEstimate)
	} else if !slices.Contains(h.sent, sent) {
		h.sent = append(h.sent, sent)
	}
}

// widenProbe extends the bounds of an edge's estimate of probePort to what its feeds and its shares of bundles have.
func (h *summaryHistory) widenProbe(low, high float64) (float64, float64) {
	for _, estimate := range h.relayedEstimates {
		low, high = min(low, estimate), max(high, estimate)
	}
	return low, high
}

// TestRelayFailoverTime fails relays at every third boundary. Edges have returned to the first relay by then.
func TestRelayFailoverTime(t *testing.T) {
	if !*runsFailover {
		t.Skip("the test needs -failover")
	}
	const firstIndex, gap, limit = 2, 3, 3 * time.Second
	options := newOptions(t, 1, *edgeCount)
	options.sketchmonBinary, options.relayedRegionCount = buildSketchmon(t), cmp.Or(*relayedRegions, 20)
	var faults []fault
	addFault := func(name string, begin func(*injector) (end func())) {
		index := traffic.Epoch(firstIndex + gap*len(faults))
		faults = append(faults, fault{name, func(i *injector) {
			boundary, phase := (i.firstEpoch + index).End(), i.drawDuration(-20*time.Millisecond, 100*time.Millisecond)
			time.Sleep(time.Until(boundary.Add(phase)))
			defer begin(i)()
			t.Logf("epoch %d: %s, %s after its end", index, name, phase.Round(time.Millisecond))
			time.Sleep(time.Until(boundary.Add(limit + time.Second)))
		}})
	}
	addFault("kill the first relays", func(i *injector) func() {
		i.killProcesses(i.relays[0])
		return i.relays[0].start
	})
	addFault("cut the first relays off", func(i *injector) func() {
		return i.imposeConditions(i.blockRelay(i.relays[0], listProcesses(i.members))...)
	})
	addFault("pause the first relays", func(i *injector) func() {
		i.relays[0].Signal(syscall.SIGSTOP)
		return func() { i.relays[0].Signal(syscall.SIGCONT) }
	})
	addFault("kill all relays", func(i *injector) func() {
		shard, err := i.members[0].readShardStatus(t.Context(), 0)
		i.requireNoError(err)
		i.killProcesses(i.relays...)
		return func() {
			if later, err := i.members[0].readShardStatus(t.Context(), 0); err != nil || later.Term != shard.Term {
				t.Errorf("the term is %d after the loss of all relays, expected %d (error: %v)", later.Term, shard.Term, err)
			}
			startProcesses(i.relays...)
		}
	})
	result := runScripts(t, options, script{faults: faults})
	result.checkCompletionDelays(1, traffic.Epoch(firstIndex+gap*(len(faults)-1)), limit)
	result.reportResult()
}
