// Package edgerpc is a gRPC server for many connections that are mostly idle. A connection has no buffer
// besides that of TLS, and a goroutine only while it has data, where grpc-go needs five for a bidirectional
// call. It supports neither compression nor deadlines. See journal/edge-connections.md.
package edgerpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// maxRequestBytes limits the request of a unary or server-streaming method.
	maxRequestBytes  = 16 << 10
	acceptRetryDelay = 100 * time.Millisecond
)

// Method is the implementation of one gRPC method.
type Method struct {
	// MaxMessageBytes limits each message from the client.
	MaxMessageBytes int
	// Open starts a call on the connection's goroutine. ctx is stream.Context() with the incoming metadata.
	Open func(ctx context.Context, stream *Stream) (Receiver, error)
}

// Receiver handles one call. An error from a method ends the call with that status.
type Receiver interface {
	// Receive owns message. It runs on the connection's goroutine, so nothing is read meanwhile.
	Receive(message []byte) error
	// ReceiveEnd follows the client's last message. It can return io.EOF to end the call with the status OK.
	ReceiveEnd() error
	// Close is called once after the call has ended, possibly during Receive. The call counts
	// against the connection's limit until Close returns.
	Close()
}

// Serve accepts connections until ctx ends or listener fails. It closes listener and every connection,
// and returns after every Receiver is closed. The keys of methods are full method names. Only a
// network.Suspendable connection gives up its goroutine while it is idle.
func Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config, methods map[string]Method) error {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{http2.NextProtoTLS}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		errno, _ := errors.AsType[syscall.Errno](err)
		switch {
		case err == nil:
			newConnection(socket, tlsConfig, methods, &workers).start(ctx)
		case ctx.Err() != nil:
			return nil
		case errno.Temporary():
			wait.Sleep(ctx, acceptRetryDelay)
		default:
			return err
		}
	}
}

type messagePointer[Message any] interface {
	*Message
	proto.Message
}

// NewUnaryMethod returns a method that calls handle on a goroutine of its own.
func NewUnaryMethod[Request any, Pointer messagePointer[Request], Response proto.Message](handle func(context.Context, Pointer) (Response, error)) Method {
	return NewServerStreamingMethod(func(ctx context.Context, request Pointer, stream *Stream) error {
		response, err := handle(ctx, request)
		if err != nil {
			return err
		}
		return stream.sendLast(response)
	})
}

// NewServerStreamingMethod returns a method that calls handle on a goroutine of its own.
func NewServerStreamingMethod[Request any, Pointer messagePointer[Request]](handle func(context.Context, Pointer, *Stream) error) Method {
	return Method{MaxMessageBytes: maxRequestBytes, Open: func(ctx context.Context, stream *Stream) (Receiver, error) {
		return &requestReceiver{decode: func(message []byte) (func(), error) {
			request := Pointer(new(Request))
			return func() { stream.End(handle(ctx, request, stream)) }, proto.Unmarshal(message, request)
		}}, nil
	}}
}

// requestReceiver is the Receiver of a method with exactly one request.
type requestReceiver struct {
	// decode returns the handler, which does not retain message. Thousands of handlers can wait at a time.
	decode func(message []byte) (handle func(), err error)
	// start runs the handler, unless Close has used it first.
	start   sync.Once
	handler sync.WaitGroup
}

func (r *requestReceiver) Receive(message []byte) error {
	err := errors.New("the method takes only one request")
	r.start.Do(func() {
		var handle func()
		if handle, err = r.decode(message); err == nil {
			r.handler.Go(handle)
		}
	})
	return err
}

func (r *requestReceiver) ReceiveEnd() (err error) {
	r.start.Do(func() { err = errors.New("the call has no request") })
	return err
}

func (r *requestReceiver) Close() {
	r.start.Do(func() {})
	r.handler.Wait()
}
