// Package relaylink holds what edges, relays and coordinators share of the relays' protocol: the
// authentication of a channel from end to end, the relay's TLS identity, and framing. See docs/internals/relays.md.
package relaylink

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// NonceBytes is the length of each end's nonce.
	NonceBytes = 16
	// TagBytes is the length of a tag, which is a truncated HMAC-SHA256.
	TagBytes = 16
)

// ErrForged indicates a message that the other end has not sent, or not at that position of the channel.
var ErrForged = errors.New("a message of the relay has a wrong tag")

// Side is one end of a channel.
type Side byte

// The sides. Their values, and feedPurpose, separate the uses of a channel's key.
const (
	EdgeSide        Side = 'e'
	CoordinatorSide Side = 'c'
	feedPurpose          = 'f'
)

// Channel authenticates the messages between an edge and a coordinator. Its key depends on both ends' nonces, and a tag on
// the message's sequence number, so a relay can end a channel but cannot alter, repeat, reorder or omit its messages.
// Seal and Open may run concurrently with each other, but not with themselves.
type Channel struct {
	key                      [sha256.Size]byte
	own, peer                Side
	sentCount, receivedCount uint64
}

// NewNonce returns NonceBytes random bytes.
func NewNonce() []byte {
	nonce := make([]byte, NonceBytes)
	_, _ = rand.Read(nonce) // Read never fails.
	return nonce
}

// NewChannel returns one end of a channel. tokenHash is pki.HashToken of the edge's token, which no relay has.
// The caller's own nonce must come from NewNonce.
func NewChannel(own Side, edge traffic.EdgeID, tokenHash, edgeNonce, coordinatorNonce []byte) Channel {
	channel := Channel{own: own, peer: EdgeSide}
	if own == EdgeSide {
		channel.peer = CoordinatorSide
	}
	mac := hmac.New(sha256.New, tokenHash)
	input := binary.BigEndian.AppendUint32([]byte("sketchmon relay channel 1"), uint32(edge))
	input = binary.BigEndian.AppendUint32(input, uint32(len(edgeNonce)))
	mac.Write(append(append(input, edgeNonce...), coordinatorNonce...))
	mac.Sum(channel.key[:0])
	return channel
}

// computeTag is HMAC (RFC 2104) in the stack's memory. hmac.New allocates six times, and a retained state would take 1 kB a channel.
func (c *Channel) computeTag(purpose byte, sequenceNumber uint64, data []byte) [TagBytes]byte {
	var buffer [sha256.BlockSize + sha256.Size]byte
	padKey := func(pad byte) []byte {
		for i := range sha256.BlockSize {
			buffer[i] = pad
		}
		subtle.XORBytes(buffer[:], buffer[:], c.key[:])
		return buffer[:sha256.BlockSize]
	}
	inner := sha256.New()
	inner.Write(binary.BigEndian.AppendUint64(append(padKey(0x36), purpose), sequenceNumber))
	inner.Write(data)
	tag := sha256.Sum256(inner.Sum(padKey(0x5c)))
	return [TagBytes]byte(tag[:])
}

// Seal appends the tag of the next message to message. Messages must be sent in the order of their Seal.
func (c *Channel) Seal(message []byte) []byte {
	c.sentCount++
	return append(message, new(c.computeTag(byte(c.own), c.sentCount, message))[:]...)
}

// Open returns sealed without its tag, or ErrForged. After an error the channel must end.
func (c *Channel) Open(sealed []byte) ([]byte, error) {
	c.receivedCount++
	length := len(sealed) - TagBytes
	if length < 0 || !hmac.Equal(sealed[length:], new(c.computeTag(byte(c.peer), c.receivedCount, sealed[:length]))[:]) {
		return nil, ErrForged
	}
	return sealed[:length], nil
}

// TagFeed returns the tag of a feed's record. It is safe for concurrent use. A record names its epoch, and so needs no sequence number.
func (c *Channel) TagFeed(record []byte) []byte { return new(c.computeTag(feedPurpose, 0, record))[:] }

// VerifyFeed reports whether tag is the edge's TagFeed of record.
func (c *Channel) VerifyFeed(record, tag []byte) bool { return hmac.Equal(tag, c.TagFeed(record)) }
