package rowsender

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	// A call has at most maxCallMinuteCount minutes, and no further one from maxCallBytes on. An edge makes one in each epoch.
	maxCallMinuteCount, maxCallBytes = 64, 1 << 20
	// Calls grow from initialCallBytes while they take less than targetCallDuration. A relay sends nothing else
	// during one, and a broken connection discards it.
	initialCallBytes, targetCallDuration = 128 << 10, 10 * time.Second
	// callTimeout exceeds the leader's wait for the other edges, and for another shard. A call also has the time to send
	// its bytes at minBytesPerSecond. It need not detect a dead connection, which the uplink closes.
	callTimeout, minBytesPerSecond = 45 * time.Second, 1000
	// finalRetryDelay separates the calls of Deliver after a failure or a deferral.
	finalRetryDelay = 500 * time.Millisecond
)

func (s *Sender) runDelivery(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.drawn:
			_, _ = s.sendMinutes(ctx, false) // The minutes stay due, and the uplink reports its own failures.
		}
	}
}

// Deliver is Stop, after which it sends every spooled row, until ctx ends. An edge that leaves calls it after its last summary.
func (s *Sender) Deliver(ctx context.Context) {
	s.cancel()
	s.workers.Wait()
	s.fetchTables(ctx)
	s.Stop()
	for ctx.Err() == nil {
		hasSent, err := s.sendMinutes(ctx, true)
		// A minute that a shard has deferred is due again after promptDelay.
		if err != nil || !hasSent && s.isDeferred && len(s.listSendableMinutes(time.Now().Add(promptDelay), true)) > 0 {
			wait.Sleep(ctx, finalRetryDelay)
		} else if !hasSent {
			return
		}
	}
	s.config.Logger.Warn("sample rows are undelivered; queries of their epochs lack this edge unless the summaries answer them")
}

func (s *Sender) deleteOpenMinutes(minutes []traffic.Epoch) []traffic.Epoch {
	last := s.findLastDueEpoch()
	return slices.DeleteFunc(minutes, func(minute traffic.Epoch) bool { return minute+samplerow.MinuteEpochCount-1 > last })
}

// listSendableMinutes returns the minutes that are due at dueTime, that will get no further rows, and whose summaries the shards have.
func (s *Sender) listSendableMinutes(dueTime time.Time, isFinal bool) []traffic.Epoch {
	minutes := s.spool.listDueMinutes(dueTime, s.link.MayLackRows)
	if !isFinal {
		minutes = s.deleteOpenMinutes(minutes)
	}
	if len(minutes) == 0 {
		return nil
	}
	isWaiting := map[traffic.Epoch]bool{}
	for _, epoch := range s.config.ListUnsentEpochs() {
		isWaiting[samplerow.FindMinute(epoch)] = true
	}
	// A summary is judged before it is sent.
	s.spoolConfirmations()
	return slices.DeleteFunc(minutes, func(minute traffic.Epoch) bool { return isWaiting[minute] })
}

// sendMinutes makes at most one call.
func (s *Sender) sendMinutes(ctx context.Context, isFinal bool) (hasSent bool, _ error) {
	request := &rowpb.SubmitRequest{IsUrgent: isFinal}
	sizes := map[traffic.Epoch]int64{}
	requestBytes := 0
	for _, minute := range s.listSendableMinutes(time.Now(), isFinal) {
		if len(sizes) == maxCallMinuteCount || requestBytes >= s.callBytes {
			break
		}
		records, size, err := s.spool.readRecords(minute)
		blocks := mergeRecords(records)
		if s.reportSpoolError(err); len(blocks) == 0 {
			s.spool.postpone(minute, time.Now())
			continue
		}
		sizes[minute], request.Blocks = size, append(request.Blocks, blocks...)
		for _, block := range blocks {
			requestBytes += proto.Size(block)
		}
	}
	if len(sizes) == 0 {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout+time.Duration(requestBytes/minBytesPerSecond)*time.Second)
	defer cancel()
	start := time.Now()
	response, err := s.link.SubmitRows(ctx, request)
	s.resizeCalls(requestBytes, time.Since(start), err == nil)
	if err != nil {
		return true, err
	}
	s.isDeferred = len(response.GetDeferredMinutes())+len(response.GetUnansweredMinutes()) > 0
	for minute, size := range sizes {
		switch {
		case slices.Contains(response.GetUnansweredMinutes(), int64(minute)):
			s.spool.postponeBriefly(minute, time.Now())
		case len(response.GetReceipts()) == 0 || slices.Contains(response.GetDeferredMinutes(), int64(minute)):
			s.spool.postpone(minute, time.Now())
		default:
			s.reportSpoolError(s.spool.acknowledge(minute, size, response.GetReceipts()))
		}
	}
	return true, nil
}

// resizeCalls sets s.callBytes after a call of requestBytes.
func (s *Sender) resizeCalls(requestBytes int, duration time.Duration, isAnswered bool) {
	factor := targetCallDuration.Seconds() / max(duration, targetCallDuration/2).Seconds()
	switch {
	case factor < 1:
		s.callBytes = int(float64(min(requestBytes, s.callBytes))*factor) + 1
	case isAnswered:
		s.callBytes = min(max(s.callBytes, int(float64(requestBytes)*factor)), maxCallBytes)
	}
}

// countRows returns the rows of direction that the headers of records state.
func countRows(records []*rowpb.SpoolRecord, direction traffic.Direction) (rowCount int) {
	for _, record := range records {
		if count, err := samplerow.CheckBlockHeader(record.GetBlock()); err == nil && record.GetBlock().GetDirection() == uint32(direction) {
			rowCount += count
		}
	}
	return rowCount
}

// mergeRecords returns one block for each direction of a minute's records. It omits a block that it cannot decode.
func mergeRecords(records []*rowpb.SpoolRecord) (messages []*rowpb.Block) {
	var blocks [traffic.DirectionCount]*samplerow.Block
	var unverifiedEpochs, verifiedEpochs []int64
	var decoder samplerow.BlockDecoder
	for _, record := range records {
		unverifiedEpochs = append(unverifiedEpochs, record.GetUnverifiedEpochs()...)
		verifiedEpochs = append(verifiedEpochs, record.GetVerifiedEpochs()...)
		block, err := decoder.DecodeBlock(record.GetBlock())
		if err != nil {
			continue
		}
		if blocks[block.Direction] == nil {
			// Columns that grow by appending would be most of a quiet edge's garbage.
			rows := samplerow.RowLayout.ReserveFrame(countRows(records, block.Direction))
			blocks[block.Direction] = &samplerow.Block{Minute: block.Minute, Direction: block.Direction, Rows: rows}
		}
		blocks[block.Direction].Append(block)
	}
	for _, block := range blocks {
		if block == nil {
			continue
		}
		for _, epoch := range unverifiedEpochs {
			if section := block.FindSection(int(traffic.Epoch(epoch) - block.Minute)); section != nil && !slices.Contains(verifiedEpochs, epoch) {
				section.Degradation = samplerow.ClockUnverified
			}
		}
		messages = append(messages, block.Encode())
	}
	return messages
}
