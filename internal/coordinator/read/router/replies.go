package router

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/peerpb"
)

// maxCachedReplyBytes limits the encoded size of the replies in a replyCache.
const maxCachedReplyBytes = 8 << 20

// replyCache holds the leader's last reply to each request. A revision names the same summaries on every
// replica, so a follower whose barrier shows no later one needs no call. It is safe for concurrent use.
type replyCache struct {
	mutex     sync.Mutex
	replies   map[string]versionedReply
	byteCount int
}

// newReplyKey returns what determines the reply to message, apart from the revision.
func newReplyKey(message *peerpb.QueryRequest) string {
	// The message has no map, and a string that is not UTF-8 fails the call itself.
	encoded, _ := proto.Marshal(&peerpb.QueryRequest{Sender: message.Sender, Query: message.Query})
	return string(encoded)
}

func (c *replyCache) find(key string) versionedReply {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.replies[key]
}

// store empties the cache when it is full, since most of its replies are then of past epochs.
func (c *replyCache) store(key string, reply versionedReply, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byteCount += byteCount; c.replies == nil || c.byteCount > maxCachedReplyBytes {
		c.replies, c.byteCount = map[string]versionedReply{}, byteCount
	}
	c.replies[key] = reply
}
