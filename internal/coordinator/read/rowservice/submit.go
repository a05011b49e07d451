package rowservice

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	// The queue refuses submissions above maxQueuedBytes, and is written without delay from eagerBytes on.
	maxQueuedBytes, eagerBytes = 128 << 20, 32 << 20
	// callOverheadBytes is what TLS, HTTP/2 and the credential add to a call.
	callOverheadBytes = 120
	// forwardTimeout exceeds the wait for another shard's next segment.
	forwardTimeout = 30 * time.Second
	// urgentForwardTimeout leaves the time to store a hint before an edge that leaves gives up.
	urgentForwardTimeout = 2 * time.Second
)

// submission is the blocks of one call that have epochs of this shard.
type submission struct {
	*peerpb.ForwardedRows
	byteCount int
	// The writer sets these, and then closes done.
	deferredMinutes []int64
	err             error
	done            chan struct{}
}

// queue holds the submissions that wait for the next segments. They are in memory only, since none is answered yet.
type queue struct {
	mutex       sync.Mutex
	submissions []*submission
	// byteCount includes the submissions that are being written.
	byteCount int
	// signal asks for a write before the usual time.
	signal chan struct{}
}

func (q *queue) push(added *submission) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount+added.byteCount > maxQueuedBytes {
		return fmt.Errorf("%d bytes of sample rows wait to be stored", q.byteCount)
	}
	q.submissions, q.byteCount = append(q.submissions, added), q.byteCount+added.byteCount
	if added.GetIsUrgent() || q.byteCount >= eagerBytes {
		wait.SendSignal(q.signal)
	}
	return nil
}

func (q *queue) takeAll() (taken []*submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken, q.submissions = q.submissions, nil
	return taken
}

func (q *queue) finish(taken []*submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, finished := range taken {
		q.byteCount -= finished.byteCount
		close(finished.done)
	}
}

// Submit returns once the shards that own the epochs of edge's blocks have decided on each. After an error, the edge repeats the call.
func (s *Service) Submit(ctx context.Context, edge traffic.EdgeID, request *rowpb.SubmitRequest) (*rowpb.SubmitResponse, error) {
	s.metrics.receivedBytes.Add(float64(proto.Size(request)))
	response, err := s.routeBlocks(ctx, edge, request)
	if err != nil || !request.GetIsUrgent() || len(response.UnansweredMinutes) == 0 {
		return response, err
	}
	// The edge will not be there to repeat the call.
	hint := &peerpb.ForwardedRows{Edge: uint32(edge), Blocks: slices.DeleteFunc(slices.Clone(request.GetBlocks()), func(block *rowpb.Block) bool {
		return !slices.Contains(response.UnansweredMinutes, block.GetMinute())
	})}
	if err := s.storeHint(ctx, hint); err != nil {
		s.hintLog.Do(func() { s.logger.Warn("store sample rows for an unreachable shard", "edge", edge, "error", err) })
	} else {
		response.UnansweredMinutes = nil
	}
	return response, nil
}

// routeBlocks gives each shard its epochs of the blocks of request.
func (s *Service) routeBlocks(ctx context.Context, edge traffic.EdgeID, request *rowpb.SubmitRequest) (*rowpb.SubmitResponse, error) {
	// The catalog precedes each decision, so no earlier activation than a receipt's has made one.
	current := s.store.State().Catalog
	parts := map[int]*peerpb.ForwardedRows{}
	for _, block := range request.GetBlocks() {
		if _, err := samplerow.CheckBlockHeader(block); err != nil {
			s.dropInvalidBlock(edge, err)
			continue
		}
		for offset := range samplerow.MinuteEpochCount {
			owner, _ := current.FindOwner(edge, traffic.Epoch(block.GetMinute()+int64(offset)))
			if owner == catalog.AnyShard {
				owner = s.shard
			}
			if parts[owner] == nil {
				parts[owner] = &peerpb.ForwardedRows{Edge: uint32(edge), IsUrgent: request.GetIsUrgent()}
			}
			part := parts[owner]
			if count := len(part.Blocks); count == 0 || part.Blocks[count-1] != block {
				part.Blocks, part.EpochMasks = append(part.Blocks, block), append(part.EpochMasks, 0)
			}
			part.EpochMasks[len(part.EpochMasks)-1] |= 1 << offset
		}
	}
	owners := slices.Sorted(maps.Keys(parts))
	replies := make([]*rowpb.SubmitResponse, len(owners))
	timeout := forwardTimeout
	if request.GetIsUrgent() {
		timeout = urgentForwardTimeout
	}
	var forwards sync.WaitGroup
	for index, owner := range owners {
		if owner == s.shard {
			continue
		}
		forwards.Go(func() {
			var err error
			// A shard that is down delays only its own minutes.
			if replies[index], err = s.peers.ReadShardWithin(owner, timeout).SubmitRows(ctx, parts[owner]); err != nil {
				replies[index] = &rowpb.SubmitResponse{}
				for _, block := range parts[owner].GetBlocks() {
					replies[index].UnansweredMinutes = append(replies[index].UnansweredMinutes, block.GetMinute())
				}
			}
		})
	}
	var err error
	if index := slices.Index(owners, s.shard); index >= 0 {
		replies[index], err = s.storeBlocks(ctx, parts[s.shard])
	}
	if forwards.Wait(); err != nil {
		return nil, err
	}
	response := &rowpb.SubmitResponse{}
	for index, owner := range owners {
		response.DeferredMinutes = append(response.DeferredMinutes, replies[index].GetDeferredMinutes()...)
		response.UnansweredMinutes = append(response.UnansweredMinutes, replies[index].GetUnansweredMinutes()...)
		response.Receipts = append(response.Receipts, &rowpb.Receipt{
			Shard: uint32(owner), Generation: current.Recoveries().FindActivation(owner).Generation, Epoch: int64(traffic.EpochAt(s.clock.ReadClock())),
		})
	}
	return response, nil
}

// PeerHandler receives the blocks that other shards forward to a Service.
type PeerHandler struct{ service *Service }

// NewPeerHandler returns the handler of service.
func NewPeerHandler(service *Service) PeerHandler { return PeerHandler{service} }

// SubmitRows implements peerpb.CoordinatorServer. It never forwards again: if the catalogs differ, the minute is deferred.
func (h PeerHandler) SubmitRows(ctx context.Context, request *peerpb.ForwardedRows) (*rowpb.SubmitResponse, error) {
	return h.service.storeBlocks(ctx, request)
}

// storeBlocks returns once the writer has decided on the epochs of request.
func (s *Service) storeBlocks(ctx context.Context, request *peerpb.ForwardedRows) (*rowpb.SubmitResponse, error) {
	if !s.isActive() {
		return nil, fmt.Errorf("%w of shard %d", errortype.ErrNotLeader, s.shard)
	}
	if len(request.GetEpochMasks()) != len(request.GetBlocks()) {
		return nil, fmt.Errorf("the request has %d epoch masks for %d blocks", len(request.GetEpochMasks()), len(request.GetBlocks()))
	}
	added := &submission{ForwardedRows: request, byteCount: proto.Size(request) + callOverheadBytes, done: make(chan struct{})}
	if err := s.queue.push(added); err != nil {
		return nil, err
	}
	select {
	case <-added.done:
		return &rowpb.SubmitResponse{DeferredMinutes: added.deferredMinutes}, added.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Service) dropInvalidBlock(edge traffic.EdgeID, cause error) {
	s.metrics.invalidBlocks.Inc()
	s.invalidLog.Do(func() { s.logger.Warn("sample rows refused", "edge", edge, "error", cause) })
}
