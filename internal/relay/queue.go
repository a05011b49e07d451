package relay

import (
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// maxControlFrameBytes exceeds the frames that open a channel or probe a clock, and is below most summaries and sample rows.
const maxControlFrameBytes = 512

// sendQueue orders the frames for one coordinator. Those of one channel keep their order. It is not safe for concurrent use.
type sendQueue struct {
	// urgent has pings and bundles. It precedes control, the channels' small frames, which precedes bulk.
	urgent, control, bulk []*ingestpb.RelayFrame
	// bulkCounts has the number of frames in bulk by channel.
	bulkCounts map[uint64]int
	// channelBytes is the size of control and bulk.
	channelBytes int
	// canSplit is set if the coordinator joins the parts of a message.
	canSplit bool
}

func (q *sendQueue) addChannelFrame(frame *ingestpb.RelayFrame) {
	size, id := proto.Size(frame), frame.GetChannelId()
	if q.channelBytes += size; size <= maxControlFrameBytes && q.bulkCounts[id] == 0 {
		q.control = append(q.control, frame)
		return
	}
	if q.bulkCounts == nil {
		q.bulkCounts = map[uint64]int{}
	}
	q.bulk = append(q.bulk, frame)
	q.bulkCounts[id]++
}

func (q *sendQueue) isEmpty() bool { return len(q.urgent)+len(q.control)+len(q.bulk) == 0 }

// takeBatch removes the next frames. It adds none of bulk once they have bulkBytes, which must not exceed relaylink.BatchBytes.
// A longer message leaves in parts of that size, so that pings and bundles can pass its rest.
func (q *sendQueue) takeBatch(bulkBytes int) (frames []*ingestpb.RelayFrame) {
	size := 0
	mustSplit := func(frame *ingestpb.RelayFrame, limitBytes int) bool {
		return q.canSplit && len(frame.GetMessage()) > limitBytes
	}
	takeFrames := func(queue *[]*ingestpb.RelayFrame, limitBytes int) {
		for ; len(*queue) > 0 && size < limitBytes && !mustSplit((*queue)[0], limitBytes); (*queue)[0], *queue = nil, (*queue)[1:] {
			frames, size = append(frames, (*queue)[0]), size+proto.Size((*queue)[0])
		}
	}
	takeFrames(&q.urgent, relaylink.BatchBytes)
	urgentBytes := size
	takeFrames(&q.control, relaylink.BatchBytes)
	bulkIndex := len(frames)
	takeFrames(&q.bulk, bulkBytes)
	q.channelBytes -= size - urgentBytes
	for _, frame := range frames[bulkIndex:] {
		if q.bulkCounts[frame.GetChannelId()]--; q.bulkCounts[frame.GetChannelId()] == 0 {
			delete(q.bulkCounts, frame.GetChannelId())
		}
	}
	if len(q.bulk) > 0 && size < bulkBytes {
		frames = append(frames, q.takePart(bulkBytes-size))
	}
	return frames
}

// takePart removes the first partBytes of the first message in bulk, which must be longer.
func (q *sendQueue) takePart(partBytes int) *ingestpb.RelayFrame {
	whole := q.bulk[0]
	q.bulk[0] = relaylink.NewMessageFrame(whole.GetChannelId(), whole.GetMessage()[partBytes:])
	q.channelBytes -= proto.Size(whole) - proto.Size(q.bulk[0])
	return &ingestpb.RelayFrame{ChannelId: whole.GetChannelId(), Content: &ingestpb.RelayFrame_MessagePart{MessagePart: whole.GetMessage()[:partBytes]}}
}
