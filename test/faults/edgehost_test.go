//go:build linux

package faults

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/binarylog"
	binlogpb "google.golang.org/grpc/binarylog/grpc_binarylog_v1"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// binaryLogSetting makes gRPC pass every message of every Report stream to edgeHost.Write.
const binaryLogSetting = "GRPC_BINARY_LOG_FILTER=sketchmon.ingest.v1.Ingest/Report"

// crashPoint is where an edge host kills itself, when its first edge gets there.
type crashPoint string

const (
	crashBeforeSealing crashPoint = "before sealing"
	crashWhileSealing  crashPoint = "while sealing"
	crashAfterSending  crashPoint = "after sending"
	// crashOnAcknowledgement is after its receipt, and before the spool records it.
	crashOnAcknowledgement crashPoint = "on acknowledgement"
)

// tampering is what an edge host does to its messages.
type tampering string

const (
	// delayReplies holds each reply to a pull for up to maxReplyDelay, so that some arrive during a later pull.
	delayReplies    tampering = "delay replies"
	repeatReplies   tampering = "repeat replies"
	dropListUpdates tampering = "drop key list updates"

	maxReplyDelay = 3 * time.Second
)

// edgeHostConfig and edgeEvent may gain fields, but the released version's edge host must still read and write the others.
type edgeHostConfig struct {
	Workload   workload.Spec
	FirstEpoch traffic.Epoch
	// The host runs the edges whose index is Slice modulo SliceCount, and below EndIndex.
	Slice, SliceCount, EndIndex         int
	CredentialDirectory, SpoolDirectory string
	// CoordinatorNames is by ingest address. It also has the process of each relay.
	CoordinatorNames map[string]string
	HasEgress        bool
	// JoinTokenFile, if set, makes the host's one edge join. TrafficStart is set when such a host restarts.
	JoinTokenFile string
	TrafficStart  time.Time
	// Relays is by address. With RunsRelays, the process runs those and no edge.
	Relays     map[string]credential.Relay
	RunsRelays bool
}

// edgeHost runs production edges, and writes their events to standard output.
type edgeHost struct {
	*child
	workload *workload.Workload
	// destinations holds an address of each of the workload's customers, by customer ID.
	destinations []traffic.Address
	// edgesByCall maps the ID of a gRPC call to its traffic.EdgeID.
	edgesByCall sync.Map
	// sentRates maps the countedEpoch of each sent summary to its probability.
	sentRates   sync.Map
	outputMutex sync.Mutex

	trafficMutex sync.Mutex
	traffic      trafficWindow
}

// countedEpoch is equal in a summary and in the replies that count only its epoch.
type countedEpoch struct {
	summaryID
	direction   traffic.Direction
	packetCount uint64
}

func findCountedEpoch(s *summary.Summary) countedEpoch {
	return countedEpoch{summaryID{s.Edge, s.Epoch}, s.Direction, s.PacketCount}
}

func (c *child) hostEdges() error {
	loaded, err := workload.Load(c.Edges.Workload)
	if err != nil {
		return err
	}
	h := &edgeHost{child: c, workload: loaded, destinations: make([]traffic.Address, len(loaded.Customers)+1)}
	for id := 1; id < len(h.destinations); id++ {
		h.destinations[id] = traffic.AddressFrom(workload.CustomerPrefixes(uint32(id))[0].Addr())
	}
	binarylog.SetSink(h)
	encoding.RegisterCodecV2(recordingCodec{encoding.GetCodecV2("proto"), h})
	customers, metrics := edge.NewCustomerCache(c.Edges.SpoolDirectory), edge.NewMetrics(nil)
	group, ctx := errgroup.WithContext(context.Background())
	for index := c.Edges.Slice; index < c.Edges.EndIndex; index += c.Edges.SliceCount {
		group.Go(func() error {
			name, ctx := loaded.Edges[index].Name, ctx
			config := edge.Config{
				DataDirectory: filepath.Join(c.Edges.SpoolDirectory, name),
				Customers:     customers, Metrics: metrics, Now: c.readClock, ReadUptime: join.ReadHostUptime, Dial: h.dialCoordinator,
			}
			var err error
			if c.Edges.JoinTokenFile != "" {
				ctx = h.configureJoin(ctx, &config, name)
			} else if config.Credential, err = credential.Load(client.CredentialPath(c.Edges.CredentialDirectory, name)); err != nil {
				return err
			}
			config.OnRecount = func(epoch traffic.Epoch, customers *customer.Map) {
				h.emitEvent(edgeEvent{Edge: config.Credential.EdgeID, Epoch: epoch, RecountedMap: strconv.Itoa(customers.PrefixCount())})
			}
			if c.Edges.HasEgress && index != ingressOnlyIndex {
				config.EgressInput = newInput(h, index, config.Credential.EdgeID, traffic.Egress)
			}
			return edge.Run(ctx, config, newInput(h, index, config.Credential.EdgeID, traffic.Ingress))
		})
	}
	return group.Wait()
}

func (h *edgeHost) dialCoordinator(ctx context.Context, address string) (net.Conn, error) {
	socket, err := h.environment.dialProcess(ctx, h.Name, h.Edges.CoordinatorNames[address], address)
	if relay, isRelay := h.Edges.Relays[address]; isRelay && err == nil {
		return h.tapRelay(socket, relay)
	}
	return socket, err
}

func (h *edgeHost) emitEvent(event edgeEvent) {
	event.Time = time.Now()
	h.outputMutex.Lock()
	defer h.outputMutex.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode(event); err != nil {
		panic(err)
	}
}

// crashAt kills the process after delay, if point is its crash point.
func (h *edgeHost) crashAt(point crashPoint, delay time.Duration) {
	if h.readCondition().CrashPoint != point {
		return
	}
	time.AfterFunc(delay, func() { _ = syscall.Kill(os.Getpid(), syscall.SIGKILL) })
	if delay == 0 {
		select {}
	}
}

// Write implements binarylog.Sink. gRPC calls it after each send, and before it returns each received message.
func (h *edgeHost) Write(entry *binlogpb.GrpcLogEntry) error {
	stored, _ := h.edgesByCall.Load(entry.GetCallId())
	edgeID, _ := stored.(traffic.EdgeID)
	var err error
	switch entry.GetType() {
	case binlogpb.GrpcLogEntry_EVENT_TYPE_CLIENT_HEADER:
		for _, field := range entry.GetClientHeader().GetMetadata().GetEntry() {
			if id, err := strconv.Atoi(string(field.GetValue())); err == nil && field.GetKey() == credential.EdgeIDMetadataKey {
				h.edgesByCall.Store(entry.GetCallId(), traffic.EdgeID(id))
			}
		}
	case binlogpb.GrpcLogEntry_EVENT_TYPE_CLIENT_MESSAGE:
		var message ingestpb.EdgeMessage
		if err = proto.Unmarshal(entry.GetMessage().GetData(), &message); err == nil && len(message.GetSummary()) > 0 {
			h.crashAt(crashAfterSending, 0)
		}
	case binlogpb.GrpcLogEntry_EVENT_TYPE_SERVER_MESSAGE:
		var message ingestpb.CoordinatorMessage
		err = proto.Unmarshal(entry.GetMessage().GetData(), &message)
		h.emitAcknowledgements(edgeID, &message)
	}
	if err != nil {
		panic(err) // gRPC ignores the result
	}
	return nil
}

func (h *edgeHost) emitAcknowledgements(edgeID traffic.EdgeID, message *ingestpb.CoordinatorMessage) {
	if stored := message.GetStoredSummary(); stored != nil {
		h.emitEvent(edgeEvent{Edge: edgeID, Epoch: traffic.Epoch(stored.GetEpoch()), StoredDigest: stored.GetDigest()})
	}
	for _, acknowledgement := range message.GetAcknowledgements() {
		h.emitEvent(edgeEvent{Edge: edgeID, Epoch: traffic.Epoch(acknowledgement.GetEpoch()), Outcome: acknowledgement.GetOutcome(),
			StoredDigest: acknowledgement.GetDigest(), IsFirstCounted: strings.Contains(acknowledgement.GetDetail(), "stays counted")})
		h.crashAt(crashOnAcknowledgement, 0)
	}
}

// Close implements binarylog.Sink.
func (h *edgeHost) Close() error { return nil }

// recordingCodec records each summary before gRPC can send it, so that no kill omits one from the record.
type recordingCodec struct {
	encoding.CodecV2
	host *edgeHost
}

func (c recordingCodec) Marshal(value any) (mem.BufferSlice, error) {
	message, _ := value.(*ingestpb.EdgeMessage)
	if err := c.host.recordEdgeMessage(message); err != nil {
		panic(err) // the edge would only reconnect
	}
	return c.CodecV2.Marshal(value)
}

func (c recordingCodec) Unmarshal(data mem.BufferSlice, value any) error {
	err := c.CodecV2.Unmarshal(data, value)
	if message, isReport := value.(*ingestpb.CoordinatorMessage); isReport {
		switch c.host.readCondition().Tampering {
		case repeatReplies:
			message.Pulls = append(message.Pulls, message.Pulls...)
		case dropListUpdates:
			message.KeyListUpdate = nil
			message.EgressKeyListUpdate = nil
		}
	}
	return err
}

// recordEdgeMessage precedes the sending of message, which may be nil.
func (h *edgeHost) recordEdgeMessage(message *ingestpb.EdgeMessage) (err error) {
	if len(message.GetSummary()) > 0 {
		err = h.emitSummary(message.GetSummary())
	} else if reply := message.GetPullReply(); len(reply.GetSummary()) > 0 {
		if err = h.emitThinning(reply.GetSummary()); h.readCondition().Tampering == delayReplies {
			time.Sleep(rand.N(maxReplyDelay))
		}
	}
	return err
}

// emitThinning records a reply whose estimates need not be those of the input's samples.
func (h *edgeHost) emitThinning(encoded []byte) error {
	reply, err := summary.Parse(encoded)
	if err != nil {
		return err
	}
	if probability, isSent := h.sentRates.Load(findCountedEpoch(reply)); isSent && probability != reply.Probability {
		h.emitEvent(edgeEvent{Edge: reply.Edge, Epoch: reply.Epoch, Direction: reply.Direction, IsThinned: true})
	}
	return nil
}

func (h *edgeHost) emitSummary(encoded []byte) error {
	parsed, err := summary.Parse(encoded)
	if err != nil {
		return err
	}
	event := edgeEvent{ProtocolDigest: xxhash.Sum64(encoded)}
	// The hosts of earlier releases record this digest, and a retry after an upgrade is compared with theirs.
	hash := sha256.Sum256(encoded)
	if h.Edges.Relays != nil { // A feed has no other digest.
		return h.emitSent(parsed, event, event.ProtocolDigest)
	}
	return h.emitSent(parsed, event, binary.BigEndian.Uint64(hash[:]))
}

// emitSent completes event for a summary or the record of a feed.
func (h *edgeHost) emitSent(parsed *summary.Summary, event edgeEvent, digest uint64) (err error) {
	event.Edge, event.Epoch = parsed.Edge, parsed.Epoch
	if event.Sent, err = h.describeSummary(parsed, digest); err == nil && parsed.SelectDirection(traffic.Egress) != nil {
		event.SentEgress, err = h.describeSummary(parsed.SelectDirection(traffic.Egress), digest)
	}
	h.emitEvent(event)
	return err
}

func (h *edgeHost) describeSummary(parsed *summary.Summary, digest uint64) (sent *sentSummary, err error) {
	h.sentRates.Store(findCountedEpoch(parsed), parsed.Probability)
	sent = &sentSummary{
		Digest: digest, Missing: parsed.Missing, HasKeyList: parsed.KeyList.PlainBytes > 0,
		Probability: parsed.Probability, PacketCount: parsed.PacketCount, SampledCount: parsed.SampledCount,
	}
	for index := range parsed.Tables {
		if table := &parsed.Tables[index]; table.Dimension == traffic.DstPort {
			var entries []summary.Entry
			if parsed.Member == nil {
				entries, err = table.AppendEntries(nil)
			} else {
				entries, err = parsed.FindCutTable(sketch.Schema{Kind: parsed.Sketch}, traffic.DstPort).ListEntries()
			}
			for _, entry := range entries {
				if entry.Key.Value == uint64(traffic.EncodePort(probePort)) {
					sent.ProbeEstimate = entry.Packets.Value
				}
			}
		}
	}
	return sent, err
}
