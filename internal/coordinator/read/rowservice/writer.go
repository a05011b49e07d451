package rowservice

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	// urgentDelay lets the edges that leave together share a segment.
	urgentDelay = 200 * time.Millisecond
	// These limit the memory in which one segment is built.
	maxSegmentRowCount, maxSegmentBlockCount = 1 << 19, 1 << 15
	// commandBytes is the size from which a command takes no further segment.
	commandBytes   = 2 << 20
	commandTimeout = 15 * time.Second
)

// queuedBlock is one block of a submission.
type queuedBlock struct {
	*rowpb.Block
	submission *submission
	// epochMask has a bit for each epoch offset that this shard decides.
	epochMask uint32
	rowCount  int
}

// runWriter writes the queue in each epoch, once the edges have sent the blocks that were due in it.
func (s *Service) runWriter(ctx context.Context) {
	for ctx.Err() == nil {
		now := s.clock.ReadClock()
		select {
		case <-ctx.Done():
		case <-time.After(traffic.EpochAt(now.Add(-samplerow.WritePhase)).End().Add(samplerow.WritePhase).Sub(now)):
		case <-s.queue.signal:
			wait.Sleep(ctx, urgentDelay)
		}
		submissions := s.queue.takeAll()
		s.writeSubmissions(ctx, submissions)
		s.queue.finish(submissions)
	}
}

// writeSubmissions stores the newest minutes first, and gives each submission its outcome.
func (s *Service) writeSubmissions(ctx context.Context, submissions []*submission) {
	var blocks []queuedBlock
	for _, submitted := range submissions {
		for index, block := range submitted.GetBlocks() {
			if rowCount, err := samplerow.CheckBlockHeader(block); err == nil {
				blocks = append(blocks, queuedBlock{block, submitted, submitted.GetEpochMasks()[index], rowCount})
			}
		}
	}
	compareSegments := func(a, b queuedBlock) int {
		return cmp.Or(cmp.Compare(b.GetMinute(), a.GetMinute()), cmp.Compare(a.GetDirection(), b.GetDirection()))
	}
	slices.SortStableFunc(blocks, compareSegments)
	// The blocks from first up to next are in command.
	command, first := &rowpb.Command{}, 0
	var err error
	for next := 0; next < len(blocks); {
		end, rowCount := next, 0
		for ; end < len(blocks) && compareSegments(blocks[next], blocks[end]) == 0 && rowCount < maxSegmentRowCount && end-next < maxSegmentBlockCount; end++ {
			rowCount += blocks[end].rowCount
		}
		if err == nil {
			err = s.addSegment(ctx, command, blocks[next:end], rowCount)
		}
		// A further segment of the same minute must be built from an index that has this one.
		next = end
		if next < len(blocks) && compareSegments(blocks[next-1], blocks[next]) != 0 && proto.Size(command) < commandBytes {
			continue
		}
		if err == nil && len(command.Segments) > 0 {
			err = s.commitSegments(ctx, command)
		}
		for _, block := range blocks[first:next] {
			block.submission.err = cmp.Or(block.submission.err, err)
		}
		command, first, err = &rowpb.Command{}, next, nil
	}
}

func (s *Service) commitSegments(ctx context.Context, command *rowpb.Command) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	if err := s.proposeCommand(ctx, command); err != nil {
		return err
	}
	for _, segment := range command.GetSegments() {
		for _, rowCount := range segment.GetMarker().GetChunks().GetRowCounts() {
			s.metrics.storedRows.Add(float64(rowCount))
		}
	}
	return nil
}

// addSegment appends to command the segment of blocks, which have one minute and direction, unless it would change nothing.
func (s *Service) addSegment(ctx context.Context, command *rowpb.Command, blocks []queuedBlock, rowCount int) error {
	if !s.isActive() {
		return errInactive
	}
	// The segment of an edge that leaves is small, and delays its exit.
	if !blocks[0].submission.GetIsUrgent() {
		if err := s.epochs.WaitForIdleTime(ctx); err != nil {
			return err
		}
	}
	admission, err := s.newAdmission(blocks, rowCount)
	if s.replica.ReportReadError(err); err != nil {
		return err
	}
	sentBytes := 0
	var decoder samplerow.BlockDecoder
	for _, queued := range blocks {
		edge := traffic.EdgeID(queued.submission.GetEdge())
		block, err := decoder.DecodeBlock(queued.Block)
		if err != nil {
			s.dropInvalidBlock(edge, err)
			continue
		}
		isDeferred, sectionCount := false, admission.builder.CountEdgeEpochs()
		admission.builder.AddBlock(edge, block, func(section *samplerow.Section) (isAdmitted bool) {
			if queued.epochMask>>section.EpochOffset&1 == 0 {
				return false
			}
			isAdmitted, mayAdmitLater := admission.admitSection(edge, section)
			isDeferred = isDeferred || mayAdmitLater
			return isAdmitted
		})
		if isDeferred {
			queued.submission.deferredMinutes = append(queued.submission.deferredMinutes, queued.GetMinute())
		}
		if admission.builder.CountEdgeEpochs() > sectionCount {
			sentBytes += proto.Size(queued.Block) + callOverheadBytes/len(queued.submission.GetBlocks())
		}
	}
	if admission.builder.IsEmpty() {
		return nil
	}
	classPacketCount := samplerow.CountClassPackets(admission.builder.GetRows())
	segment, cost, err := admission.builder.Build(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	if err == nil {
		command.Segments, cost.SentBytes = append(command.Segments, segment), float64(sentBytes)
		s.observeSegment(segment, cost, classPacketCount)
	}
	return err
}

// admission decides on the sections of one segment. The store repeats the checks that a later command can invalidate.
type admission struct {
	state   *store.State
	shard   int
	minute  traffic.Epoch
	builder *rowstore.Builder
	// isExpired is set if the minute precedes the stored horizon.
	isExpired bool
	// index includes what builder has.
	index *rowstore.Index
	// checksums and conflicts describe the committed summaries, by epoch offset.
	checksums [samplerow.MinuteEpochCount]map[traffic.EdgeID]uint32
}

func (s *Service) newAdmission(blocks []queuedBlock, rowCount int) (*admission, error) {
	minute, direction, db := traffic.Epoch(blocks[0].GetMinute()), traffic.Direction(blocks[0].GetDirection()), s.store.HistoryDB()
	a := &admission{state: s.store.State(), shard: s.shard, minute: minute, builder: rowstore.NewBuilder(minute, direction, rowCount)}
	a.builder.FindRises = s.findRises
	horizons, err := rowstore.ReadHorizons(db)
	if err != nil {
		return nil, err
	}
	a.isExpired = int64(minute) < horizons.GetFirstMinute()
	edges := roaring.New()
	for _, block := range blocks {
		edges.Add(block.submission.GetEdge())
	}
	for offset := range a.checksums {
		if a.checksums[offset], err = s.store.ReadChecksums(minute+traffic.Epoch(offset), edges); err != nil {
			return nil, err
		}
	}
	a.index, err = rowstore.ReadIndex(db, minute, direction)
	return a, err
}

// admitSection admits the first section of each edge-epoch that was drawn from the samples of its committed summary.
func (a *admission) admitSection(edge traffic.EdgeID, section *samplerow.Section) (isAdmitted, mayAdmitLater bool) {
	offset := section.EpochOffset
	outcome := a.state.CheckExpected(a.shard, a.minute+traffic.Epoch(offset), edge)
	checksum, hasSummary := a.checksums[offset][edge]
	switch {
	case a.isExpired || outcome == store.Expired:
		return false, false
	case outcome != 0 || !hasSummary:
		return false, true
	default:
		return checksum == section.Checksum && a.index.Stored[offset].CheckedAdd(uint32(edge)), false
	}
}
