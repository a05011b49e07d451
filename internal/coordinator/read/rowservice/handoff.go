package rowservice

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// This file is a hinted handoff. A hint is the blocks that an edge has sent as it left, while the shard that
// owns their epochs was unreachable. This shard replicates each hint, and its leader repeats the call.

const (
	// hintsBlobName is the blob whose parts are the hints. Its data is their total size, in decimal.
	hintsBlobName = "row-hints"
	maxHintBytes  = 64 << 20
	// maxHandoffCount limits the concurrent calls of one round, and handoffTimeout its duration.
	maxHandoffCount, handoffTimeout = 256, 30 * time.Second
	// After maxDeferralCount deferrals, a hint's summaries are probably lost, and it is sent only in one of so many rounds.
	maxDeferralCount = 60
)

// storeHint returns once a majority of this shard has hint.
func (s *Service) storeHint(ctx context.Context, hint *peerpb.ForwardedRows) error {
	encoded, err := proto.Marshal(hint)
	if err != nil {
		return err
	}
	return s.writeHints(ctx, len(encoded), func(version uint64) map[string][]byte {
		return map[string][]byte{strconv.FormatUint(version, 10): encoded}
	})
}

// writeHints replaces the parts that listParts returns for the blob's next version. They add addedBytes to its size.
func (s *Service) writeHints(ctx context.Context, addedBytes int, listParts func(version uint64) map[string][]byte) error {
	if !s.isActive() {
		return errInactive
	}
	s.hintMutex.Lock()
	defer s.hintMutex.Unlock()
	blob, err := s.store.ReadBlob(hintsBlobName)
	if err != nil {
		return err
	}
	storedBytes, _ := strconv.Atoi(string(blob.Data)) // A blob that was never written has no data.
	if storedBytes+addedBytes > maxHintBytes {
		return fmt.Errorf("%d bytes of sample rows wait for other shards, and the limit is %d", storedBytes, maxHintBytes)
	}
	blob.Version++
	blob.Data, blob.Parts = []byte(strconv.Itoa(max(storedBytes+addedBytes, 0))), listParts(blob.Version)
	command, err := store.EncodeBlob(blob)
	if err != nil {
		return err
	}
	return s.log.ProposeCommand(ctx, command)
}

func (s *Service) runHandoff(ctx context.Context) {
	deferralCounts := map[string]int{}
	s.tasks.RepeatAsLeader(ctx, "hand sample rows to their shards", traffic.EpochDuration, handoffTimeout+commandTimeout, func(ctx context.Context) error {
		if !s.isActive() {
			clear(deferralCounts)
			return nil
		}
		blob, err := s.store.ReadBlobWithParts(hintsBlobName)
		if err != nil || len(blob.Parts) == 0 {
			return err
		}
		deleted, deletedBytes := map[string][]byte{}, 0
		for _, name := range s.sendHints(ctx, blob.Parts, deferralCounts) {
			deleted[name], deletedBytes = nil, deletedBytes+len(blob.Parts[name])
			delete(deferralCounts, name)
		}
		if len(deleted) == 0 {
			return nil
		}
		return s.writeHints(ctx, -deletedBytes, func(uint64) map[string][]byte { return deleted })
	})
}

// sendHints returns the names of the hints on whose every epoch the owners have decided. It updates deferralCounts.
func (s *Service) sendHints(ctx context.Context, hints map[string][]byte, deferralCounts map[string]int) (decidedNames []string) {
	ctx, cancel := context.WithTimeout(ctx, handoffTimeout)
	defer cancel()
	var dueNames []string
	for name := range hints {
		if count := deferralCounts[name]; count > maxDeferralCount && count%maxDeferralCount != 0 {
			deferralCounts[name]++
		} else {
			dueNames = append(dueNames, name)
		}
	}
	responses := make([]*rowpb.SubmitResponse, len(dueNames))
	var calls sync.WaitGroup
	for index, name := range dueNames {
		calls.Go(func() {
			hint := &peerpb.ForwardedRows{}
			_ = proto.Unmarshal(hints[name], hint) // storeHint has encoded it, and the store has checksums.
			// After an error, the next round repeats the call.
			responses[index], _ = s.routeBlocks(ctx, traffic.EdgeID(hint.GetEdge()), &rowpb.SubmitRequest{Blocks: hint.GetBlocks(), IsUrgent: true})
		})
		if (index+1)%maxHandoffCount == 0 {
			calls.Wait()
		}
	}
	calls.Wait()
	for index, response := range responses {
		switch {
		case response == nil || len(response.UnansweredMinutes) > 0:
		case len(response.DeferredMinutes) > 0:
			deferralCounts[dueNames[index]]++
		default:
			decidedNames = append(decidedNames, dueNames[index])
		}
	}
	return decidedNames
}
