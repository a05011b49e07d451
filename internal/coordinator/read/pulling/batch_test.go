package pulling

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

func TestWaitingRoundsShareBatchesAndGetTheirOwnReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const edgeCount, roundCount = 4000, 20
		var mutex sync.Mutex
		var sizes []int
		start := time.Now()
		b := batcher{transport: func(_ context.Context, calls []pull.Call, _, _ time.Duration) {
			mutex.Lock()
			if expected := time.Duration(len(sizes)) * edgeCount * intervalPerEdge; time.Since(start) != expected {
				t.Errorf("batch %d started after %s, expected %s", len(sizes), time.Since(start), expected)
			}
			sizes = append(sizes, len(calls)/edgeCount)
			mutex.Unlock()
			time.Sleep(time.Second)
			for index, call := range calls {
				if call.Request.IsBatched != (len(calls) > edgeCount) {
					t.Errorf("IsBatched is %t among %d calls", call.Request.IsBatched, len(calls))
				}
				calls[index].Reply = &querypb.PullReply{Digest: uint64(call.Request.ByteLimit)}
			}
		}}
		var group sync.WaitGroup
		for round := range roundCount {
			group.Go(func() {
				time.Sleep(time.Duration(round) * time.Millisecond)
				calls := make([]pull.Call, edgeCount)
				for index := range calls {
					calls[index] = pull.Call{Edge: traffic.EdgeID(index), Request: &querypb.PullRequest{ByteLimit: uint32(round*edgeCount + index)}}
				}
				b.pull(t.Context(), calls)
				for index, call := range calls {
					if actual := call.Reply.GetDigest(); actual != uint64(round*edgeCount+index) {
						t.Errorf("call %d of round %d has the reply to request %d", index, round, actual)
						return
					}
				}
			})
		}
		if group.Wait(); [4]int(sizes) != [4]int{1, 8, 8, 3} {
			t.Errorf("the batches have %v rounds, expected 1, 8, 8 and 3", sizes)
		}
	})
}
