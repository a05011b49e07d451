package server

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/querybudget"
)

const (
	// writeChunkBytes is the unit in which a stallWriter sees progress. A reply of one chunk needs no reservation.
	writeChunkBytes = 64 << 10
	// A client that has read nothing for stallTimeout loses its reply once another request waits for what that holds.
	// stallTimeout is well below api.ReadTimeout, for which that request waits.
	stallTimeout, stallPollInterval = 2 * time.Second, 100 * time.Millisecond
)

// unsentReplies reserves the memory of the bodies that clients have yet to read, once for all that share one. It is safe for concurrent use.
type unsentReplies struct {
	pool *querybudget.Pool
	// mutex protects bodies, which is indexed by the address of a body's first byte.
	mutex  sync.Mutex
	bodies map[*byte]*unsentBody
}

type unsentBody struct {
	referenceCount int
	release        func()
}

func newUnsentReplies(pool *querybudget.Pool) *unsentReplies {
	return &unsentReplies{pool: pool, bodies: map[*byte]*unsentBody{}}
}

// addReference counts a reader of the body at address, and reports whether that has a reservation. release, unless nil, is a new one.
func (u *unsentReplies) addReference(address *byte, release func()) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch body := u.bodies[address]; {
	case body == nil && release == nil:
		return false
	case body == nil:
		u.bodies[address] = &unsentBody{1, release}
	default:
		if body.referenceCount++; release != nil {
			release()
		}
	}
	return true
}

func (u *unsentReplies) removeReference(address *byte) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	body := u.bodies[address]
	if body.referenceCount--; body.referenceCount == 0 {
		delete(u.bodies, address)
		body.release()
	}
}

type unsentRepliesKey struct{}

// reply is one request's part of unsentReplies.
type reply struct {
	*unsentReplies
	// address is nil unless the reply has a reference.
	address *byte
}

// newReply returns the reply to the request of ctx. The caller must release it.
func newReply(ctx context.Context) *reply {
	replies, _ := ctx.Value(unsentRepliesKey{}).(*unsentReplies)
	return &reply{unsentReplies: replies}
}

// reserve waits until body has a reservation. A further call does nothing.
func (r *reply) reserve(ctx context.Context, body []byte) error {
	if len(body) <= writeChunkBytes || r.address != nil {
		return nil
	}
	if !r.addReference(&body[0], nil) {
		ctx, cancel := context.WithTimeout(ctx, api.ReadTimeout)
		defer cancel()
		release, err := r.pool.Reserve(ctx, int64(cap(body)))
		if err != nil {
			return errortype.NewProblem(http.StatusTooManyRequests,
				"this reply has %d bytes, and other clients have yet to read the %d that this coordinator holds", len(body), r.pool.CapacityBytes())
		}
		r.addReference(&body[0], release)
	}
	r.address = &body[0]
	return nil
}

func (r *reply) release() {
	if r.address != nil {
		r.removeReference(r.address)
	}
}

// wrapWriter returns the writer of the body.
func (r *reply) wrapWriter(w http.ResponseWriter) http.ResponseWriter {
	if r.address == nil {
		return w
	}
	return newStallWriter(w, r.pool.HasWaiter)
}

// stallWriter fails a write that makes no progress for stallTimeout while hasWaiter reports true.
type stallWriter struct {
	http.ResponseWriter
	hasWaiter func() bool
}

func newStallWriter(w http.ResponseWriter, hasWaiter func() bool) http.ResponseWriter {
	return stallWriter{w, hasWaiter}
}

// Unwrap is for http.ResponseController.
func (w stallWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w stallWriter) Write(data []byte) (writtenBytes int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		var byteCount int
		w.watch(func() { byteCount, err = w.ResponseWriter.Write(chunk) })
		if writtenBytes += byteCount; err != nil {
			break
		}
	}
	return writtenBytes, err
}

// FlushError is for http.ResponseController.
func (w stallWriter) FlushError() (err error) {
	w.watch(func() { err = http.NewResponseController(w.ResponseWriter).Flush() })
	return err
}

// watch calls write, and ends the connection's deadline if that stalls.
func (w stallWriter) watch(write func()) {
	written, watched := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(stallTimeout, func() {
		defer close(watched)
		for !w.hasWaiter() {
			select {
			case <-written:
				return
			case <-time.After(stallPollInterval):
			}
		}
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now())
	})
	write()
	if close(written); !timer.Stop() {
		<-watched
	}
}
