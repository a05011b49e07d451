package relay

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestSmallFramePassesTheBulkOfOtherChannels(t *testing.T) {
	var queue sendQueue
	for channelID := range uint64(100) {
		queue.addChannelFrame(relaylink.NewMessageFrame(channelID, make([]byte, 5000)))
	}
	queue.addChannelFrame(relaylink.NewMessageFrame(100, []byte{1}))
	if frames := queue.takeBatch(congestedBulkBytes); len(frames) != 3 || frames[0].GetChannelId() != 100 {
		t.Errorf("the batch has %d frames and starts with channel %d, expected 3 and 100", len(frames), frames[0].GetChannelId())
	}
}

func TestLongMessagesLeaveInPartsThatJoinAgain(t *testing.T) {
	queue, joiner := sendQueue{canSplit: true}, relaylink.MessageJoiner{}
	source := rand.NewChaCha8([32]byte{1})
	random, expected := rand.New(source), map[uint64][][]byte{}
	for step := 0; step < 2000 || !queue.isEmpty(); step++ {
		if step < 2000 && random.IntN(3) == 0 {
			id, message := random.Uint64N(5), make([]byte, 1+random.IntN(2<<random.IntN(16)))
			_, _ = source.Read(message) // never fails
			queue.addChannelFrame(relaylink.NewMessageFrame(id, message))
			expected[id] = append(expected[id], message)
			continue
		}
		for _, frame := range queue.takeBatch(congestedBulkBytes) {
			id := frame.GetChannelId()
			if size := len(frame.GetMessage()) + len(frame.GetMessagePart()); size > congestedBulkBytes {
				t.Fatalf("step %d: a frame has %d bytes, expected at most %d", step, size, congestedBulkBytes)
			}
			if part := frame.GetMessagePart(); part != nil {
				testkit.RequireNoError(t, joiner.AddPart(id, part))
			} else if !bytes.Equal(joiner.CompleteMessage(id, frame.GetMessage()), expected[id][0]) {
				t.Fatalf("step %d: the joined message of channel %d differs from the queued one", step, id)
			} else if expected[id] = expected[id][1:]; len(expected[id]) == 0 {
				delete(expected, id)
			}
		}
	}
	if queue.channelBytes != 0 || len(queue.bulkCounts) != 0 || len(expected) != 0 {
		t.Errorf("the empty queue counts %d bytes and %d channels, and %d channels lack messages", queue.channelBytes, len(queue.bulkCounts), len(expected))
	}
}

func TestFramesOfAChannelKeepTheirOrder(t *testing.T) {
	var queue sendQueue
	random, expected := rand.New(rand.NewPCG(1, 1)), map[uint64][]*ingestpb.RelayFrame{}
	for step := 0; step < 5000 || !queue.isEmpty(); step++ {
		if step < 5000 && random.IntN(30) > 0 {
			frame := relaylink.NewMessageFrame(random.Uint64N(20), make([]byte, random.IntN(2*maxControlFrameBytes)))
			queue.addChannelFrame(frame)
			expected[frame.GetChannelId()] = append(expected[frame.GetChannelId()], frame)
			continue
		}
		for _, frame := range queue.takeBatch(congestedBulkBytes) {
			id := frame.GetChannelId()
			if expected[id][0] != frame {
				t.Fatalf("step %d: a frame of channel %d has passed an earlier one", step, id)
			}
			expected[id] = expected[id][1:]
		}
	}
	if queue.channelBytes != 0 || len(queue.bulkCounts) != 0 {
		t.Errorf("the empty queue counts %d bytes and %d channels", queue.channelBytes, len(queue.bulkCounts))
	}
}
