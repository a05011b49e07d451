package uplink

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	// maxUnsentReplyCount bounds the memory of a coordinator that does not read its stream.
	maxUnsentReplyCount = 32
	// maxBatchBytes limits the replies in one message, unless it has only one.
	maxBatchBytes = summary.MaxBytes / 4
)

// submitPulls has the replies to requests sent on the stream that l has now, or not at all.
// Those to the requests with IsBatched wait for each other, and then share a message.
func (u *Uplink) submitPulls(l *link, requests []*querypb.PullRequest) {
	if len(requests) == 0 {
		return
	}
	u.mutex.Lock()
	connection := l.connection
	u.mutex.Unlock()
	// u.mutex protects batch.
	var batch []*querypb.PullReply
	batchSize := 0
	for _, request := range requests {
		if request.GetIsBatched() {
			batchSize++
		}
	}
	for _, request := range requests {
		u.config.OnPull(request, func(reply *querypb.PullReply) {
			u.mutex.Lock()
			defer u.mutex.Unlock()
			replies := []*querypb.PullReply{reply}
			if request.GetIsBatched() {
				if batch = append(batch, reply); len(batch) < batchSize {
					return
				}
				replies = batch
			}
			if l.connection == connection && len(l.unsentReplies) < maxUnsentReplyCount {
				l.unsentReplies = append(l.unsentReplies, replies)
				l.wake()
			}
		})
	}
}

// attachReplies moves the oldest unsent reply to message, with others of its batch, unless the reports in message leave no room.
// Uplink.mutex must be held.
func (l *link) attachReplies(message *ingestpb.EdgeMessage) {
	if len(l.unsentReplies) == 0 {
		return
	}
	batch, count := l.unsentReplies[0], 1
	byteCount := proto.Size(batch[0])
	if len(message.GetStandingReports()) > 0 && proto.Size(message)+max(byteCount, maxBatchBytes) > summary.MaxBytes {
		l.wake()
		return
	}
	for ; count < len(batch); count++ {
		if byteCount += proto.Size(batch[count]); byteCount > maxBatchBytes {
			break
		}
	}
	message.PullReply, message.PullReplies = batch[0], batch[1:count]
	if l.unsentReplies[0] = batch[count:]; count == len(batch) {
		l.unsentReplies = slices.Delete(l.unsentReplies, 0, 1)
	}
	if len(l.unsentReplies) > 0 {
		l.wake()
	}
}
