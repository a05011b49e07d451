package coordinator_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// deliverBacklog sends summaries one at a time, as credits allow. It calls onAccepted after each acknowledgement.
func (s *testStream) deliverBacklog(summaries [][]byte, onAccepted func()) error {
	err := s.Send(&ingestpb.EdgeMessage{BacklogCount: new(uint32(len(summaries)))})
	for creditCount, isInFlight := 0, false; err == nil && len(summaries) > 0; {
		if creditCount > 0 && !isInFlight {
			creditCount, isInFlight = creditCount-1, true
			neededCount := uint32(max(len(summaries)-1-creditCount, 0))
			err = s.Send(&ingestpb.EdgeMessage{Summary: summaries[0], IsBackfill: true, BacklogCount: &neededCount})
			continue
		}
		var message *ingestpb.CoordinatorMessage
		message, err = s.Recv()
		creditCount += int(message.GetCreditCount())
		for _, acknowledgement := range message.GetAcknowledgements() {
			// The shard limits the credits that an edge can accumulate, and refuses a summary beyond those.
			if isInFlight = false; acknowledgement.GetOutcome() == accepted {
				summaries = summaries[1:]
				onAccepted()
			} else if err == nil {
				// Like an edge, it asks for the credit that the refused summary needs again.
				err = s.Send(&ingestpb.EdgeMessage{BacklogCount: new(uint32(max(len(summaries)-creditCount, 0)))})
			}
		}
	}
	if err != nil {
		return fmt.Errorf("deliver the last %d summaries: %w", len(summaries), err)
	}
	return nil
}

// The slow edge's position must not hold the cutoff, or the other edge would get one grant of 16 epochs in 96 s.
// Neither backlog has the epoch at gapIndex.
func TestSlowEdgeDoesNotDelayTheBacklogOfAnother(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const retainedCount, epochCount, gapIndex, slowInterval = 90, 400, 120, 6 * time.Second
		c := startCluster(t, retainedCount*traffic.EpochDuration, 1)
		edges := c.nodes[0].enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch+epochCount-1, midEpoch)
		sealBacklog := func(edge int) (summaries [][]byte) {
			for index := range traffic.Epoch(epochCount) {
				summaries = append(summaries, edges[edge].seal(firstEpoch+index, 1))
			}
			return slices.Delete(summaries, gapIndex, gapIndex+1)
		}
		slow, fast := edges[0].connect(0), edges[1].connect(0)
		throttleContext, endThrottle := context.WithCancel(t.Context())
		hasPosition := make(chan struct{}, 1)
		var group errgroup.Group
		group.Go(func() error {
			defer wait.SendSignal(hasPosition)
			return slow.deliverBacklog(sealBacklog(0), func() {
				wait.SendSignal(hasPosition)
				wait.Sleep(throttleContext, slowInterval)
			})
		})
		<-hasPosition
		// A shard that grants no credit sends nothing, so only the end of the stream ends Recv.
		timer := time.AfterFunc(testkit.WaitTimeout, func() { _ = fast.CloseSend() })
		if err := fast.deliverBacklog(sealBacklog(1), func() { timer.Reset(testkit.WaitTimeout) }); err != nil {
			t.Errorf("the fast edge has failed, or stalled for %s: %v", testkit.WaitTimeout, err)
		}
		timer.Stop()
		endThrottle()
		testkit.RequireNoError(t, group.Wait())
		if t.Failed() {
			return
		}
		for _, edge := range edges {
			edge.connect(0).backfill(edge.seal(firstEpoch+gapIndex, 1), accepted)
		}
		c.waitForCompleteRange(firstEpoch+epochCount-1, 2*epochCount)
	})
}
