package edgerpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
)

const (
	maxEchoBytes           = 2 * receiveWindowBytes
	chunkCount, chunkBytes = 128, 32 << 10
)

// blockedReceiver waits for a value with each message.
type blockedReceiver chan struct{}

func (r blockedReceiver) Receive([]byte) error { <-r; return nil }
func (r blockedReceiver) ReceiveEnd() error    { return io.EOF }
func (r blockedReceiver) Close()               {}

// echoReceiver sends each message back.
type echoReceiver struct {
	messages  chan *wrapperspb.BytesValue
	openCount *atomic.Int64
}

func (r echoReceiver) Receive(encoded []byte) error {
	message := &wrapperspb.BytesValue{}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return err
	}
	return r.enqueue(message)
}

func (r echoReceiver) enqueue(message *wrapperspb.BytesValue) error {
	select {
	case r.messages <- message:
		return nil
	default:
		return errors.New("the queue is full")
	}
}

func (r echoReceiver) ReceiveEnd() error { return r.enqueue(nil) }
func (r echoReceiver) Close()            { r.openCount.Add(-1) }

type fixture struct {
	t         *testing.T
	listener  *bufconn.Listener
	clientTLS *tls.Config
	// openCount is the number of running calls of Echo and Block. The latter returns when unblock is closed.
	openCount atomic.Int64
	unblock   chan struct{}
	// sentChunkCount counts the messages of Download.
	sentChunkCount atomic.Int64
}

func (f *fixture) openEcho(_ context.Context, stream *Stream) (Receiver, error) {
	receiver := echoReceiver{make(chan *wrapperspb.BytesValue, 100), &f.openCount}
	f.openCount.Add(1)
	go func() {
		for stream.Context().Err() == nil {
			select {
			case <-stream.Context().Done():
			case message := <-receiver.messages:
				if message == nil || stream.Send(message) != nil {
					stream.End(nil)
				}
			}
		}
	}()
	return receiver, nil
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		testkit.RequireNoError(t, err)
		identity, err := pki.IssueCoordinator(authority, "a")
		testkit.RequireNoError(t, err)
		serverTLS, err := pki.NewServerConfig(identity)
		testkit.RequireNoError(t, err)
		f := &fixture{t: t, listener: bufconn.Listen(1 << 16), unblock: make(chan struct{})}
		f.clientTLS, err = pki.NewClientConfig(authority.Certificate)
		testkit.RequireNoError(t, err)
		methods := map[string]Method{
			"/test/Echo": {MaxMessageBytes: maxEchoBytes, Open: f.openEcho},
			"/test/ReadMetadata": NewUnaryMethod(func(ctx context.Context, key *wrapperspb.StringValue) (*wrapperspb.StringValue, error) {
				if values := metadata.ValueFromIncomingContext(ctx, key.Value); len(values) > 0 {
					return wrapperspb.String(strings.Join(values, ",")), nil
				}
				return nil, status.Error(codes.NotFound, key.Value)
			}),
			"/test/Download": NewServerStreamingMethod(func(_ context.Context, _ *wrapperspb.StringValue, stream *Stream) (err error) {
				for range chunkCount {
					if err = stream.Send(wrapperspb.Bytes(make([]byte, chunkBytes))); err != nil {
						return err
					}
					f.sentChunkCount.Add(1)
				}
				return nil
			}),
			"/test/ReadBytes": NewUnaryMethod(func(_ context.Context, size *wrapperspb.Int32Value) (*wrapperspb.StringValue, error) {
				return wrapperspb.String(strings.Repeat("x", int(size.Value))), nil
			}),
			"/test/BlockReceive": {Open: func(context.Context, *Stream) (Receiver, error) { return blockedReceiver(f.unblock), nil }},
			"/test/Block": NewUnaryMethod(func(_ context.Context, request *wrapperspb.StringValue) (*wrapperspb.StringValue, error) {
				f.openCount.Add(1)
				defer f.openCount.Add(-1)
				<-f.unblock
				return request, nil
			}),
		}
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- Serve(ctx, f.listener, serverTLS, methods) }()
		defer func() {
			cancel()
			close(f.unblock)
			if err := <-result; err != nil || f.openCount.Load() != 0 {
				t.Errorf("Serve returned %v with %d open calls, expected nil and 0", err, f.openCount.Load())
			}
		}()
		test(t, f)
	})
}

func (f *fixture) expectOpenCount(expected int64) {
	f.t.Helper()
	if synctest.Wait(); f.openCount.Load() != expected {
		f.t.Errorf("%d calls are open, expected %d", f.openCount.Load(), expected)
	}
}

// dialGRPC returns a client of grpc-go with the smallest flow-control windows.
func (f *fixture) dialGRPC() *grpc.ClientConn {
	client, err := grpc.NewClient("passthrough:///test", grpc.WithTransportCredentials(credentials.NewTLS(f.clientTLS)),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return f.listener.DialContext(ctx) }),
		grpc.WithStaticStreamWindowSize(initialWindowBytes), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxEchoBytes)))
	testkit.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = client.Close() })
	return client
}

// dialRaw sends the client's preface, and then frames.
func (f *fixture) dialRaw(frames ...[]byte) net.Conn {
	socket, err := f.listener.Dial()
	testkit.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = socket.Close() })
	client := tls.Client(socket, f.clientTLS)
	_, _ = client.Write(append(appendFrame([]byte(http2.ClientPreface), http2.FrameSettings, 0, 0, nil), slices.Concat(frames...)...))
	return client
}

func encodeCall(streamID uint32, method string) []byte {
	return appendFrame(nil, http2.FrameHeaders, http2.FlagHeadersEndHeaders, streamID, encodeHeaders(":path", "/test/"+method))
}

func encodeData(streamID uint32, flags http2.Flags, data string) []byte {
	return appendFrame(nil, http2.FrameData, flags, streamID, []byte(data))
}

// readResponse returns the data up to the first status, and that status or "closed".
func readResponse(client net.Conn) (data, code string) {
	framer := http2.NewFramer(nil, client)
	framer.ReadMetaHeaders = hpack.NewDecoder(initialHeaderTableBytes, nil)
	for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
		switch frame := frame.(type) {
		case *http2.DataFrame:
			data += string(frame.Data())
		case *http2.MetaHeadersFrame:
			if frame.StreamEnded() {
				return data, frame.Fields[0].Value
			}
		}
	}
	return data, "closed"
}

var bidirectional = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

func TestConcurrentCallsExceedEveryWindow(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		client := f.dialGRPC()
		var calls sync.WaitGroup
		for seed := range maxStreamCount + 1 {
			calls.Go(func() {
				stream, err := client.NewStream(t.Context(), bidirectional, "/test/Echo")
				testkit.RequireNoError(t, err)
				for _, size := range []int{0, 1, maxFrameBytes - 8, maxFrameBytes - 7, initialWindowBytes, receiveWindowBytes + 1, 2} {
					expected, actual := make([]byte, size), &wrapperspb.BytesValue{}
					_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
					if err := errors.Join(stream.SendMsg(wrapperspb.Bytes(expected)), stream.RecvMsg(actual)); err != nil || !bytes.Equal(actual.Value, expected) {
						t.Errorf("the echo of %d bytes differs: it has %d bytes, and the error %v", size, len(actual.Value), err)
					}
				}
				if err := errors.Join(stream.CloseSend(), stream.RecvMsg(&wrapperspb.BytesValue{})); !errors.Is(err, io.EOF) {
					t.Errorf("the call ended with %v, expected io.EOF", err)
				}
			})
		}
		calls.Wait()
		f.expectOpenCount(0)
	})
}

// startCall sends one empty message.
func (f *fixture) startCall(client *grpc.ClientConn, method string) grpc.ClientStream {
	stream, err := client.NewStream(f.t.Context(), bidirectional, method)
	testkit.RequireNoError(f.t, err)
	testkit.RequireNoError(f.t, stream.SendMsg(&wrapperspb.StringValue{}))
	synctest.Wait()
	return stream
}

func countMessages(stream grpc.ClientStream) (count int) {
	for stream.RecvMsg(&wrapperspb.BytesValue{}) == nil {
		count++
	}
	return count
}

func TestSlowReaderBlocksOnlyItsOwnCall(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		client := f.dialGRPC()
		download := f.startCall(client, "/test/Download")
		testkit.RequireNoError(t, f.startCall(client, "/test/Echo").RecvMsg(&wrapperspb.BytesValue{}))
		if actual := f.sentChunkCount.Load() * chunkBytes; actual > initialWindowBytes {
			t.Errorf("%d unread bytes were sent, expected at most %d", actual, initialWindowBytes)
		}
		if actual := countMessages(download); actual != chunkCount {
			t.Errorf("received %d chunks, expected %d", actual, chunkCount)
		}
	})
}

func TestDownloadResumesAfterBlockedReceive(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		client := f.dialGRPC()
		download := f.startCall(client, "/test/Download")
		f.startCall(client, "/test/BlockReceive")
		if actual := countMessages(f.startCall(f.dialGRPC(), "/test/Download")); actual != chunkCount {
			t.Errorf("another connection received %d chunks, expected %d", actual, chunkCount)
		}
		time.AfterFunc(time.Second, func() { f.unblock <- struct{}{} })
		if actual := countMessages(download); actual != chunkCount {
			t.Errorf("received %d chunks, expected %d", actual, chunkCount)
		}
	})
}

// A server that accepted all these frames would have to queue their replies or their content.
func TestServerStopsReadingFromClientThatOnlyWrites(t *testing.T) {
	const maxAcceptedBytes = 1 << 20
	for name, encodeFrame := range map[string]func(index uint32) []byte{
		"pings":    func(uint32) []byte { return appendFrame(nil, http2.FramePing, 0, 0, make([]byte, 8)) },
		"settings": func(uint32) []byte { return appendFrame(nil, http2.FrameSettings, 0, 0, nil) },
		"calls":    func(index uint32) []byte { return encodeCall(2*index+1, "Other") },
		"header continuations": func(index uint32) []byte {
			frameType := http2.FrameContinuation
			if index == 0 {
				frameType = http2.FrameHeaders
			}
			return appendFrame(nil, frameType, 0, 1, encodeHeaders("key", "value"))
		},
	} {
		runFixture(t, func(t *testing.T, f *fixture) {
			client := f.dialRaw()
			for index, acceptedBytes := uint32(0), 0; acceptedBytes < maxAcceptedBytes; index++ {
				size, err := client.Write(encodeFrame(index))
				if err != nil {
					return
				}
				acceptedBytes += size
			}
			t.Errorf("the server accepted %d bytes of %s, expected it to close the connection", maxAcceptedBytes, name)
		})
	}
}

func TestPingIsAcknowledged(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		received, _ := io.ReadAll(f.dialRaw(appendFrame(nil, http2.FramePing, 0, 0, []byte("12345678"))))
		if expected := "\x00\x00\x08\x06\x01\x00\x00\x00\x0012345678"; !strings.HasSuffix(string(received), expected) {
			t.Errorf("received %q, expected it to end with %q", received, expected)
		}
	})
}

func TestUnaryCallsCarryMetadataAndStatus(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		client, reply := f.dialGRPC(), &wrapperspb.StringValue{}
		ctx := metadata.AppendToOutgoingContext(t.Context(), "key", "a", "key", "b")
		for range 2 * maxStreamCount {
			if err := client.Invoke(ctx, "/test/ReadMetadata", wrapperspb.String("key"), reply); err != nil || reply.Value != "a,b" {
				t.Fatalf("the reply is %q, %v, expected a,b", reply.Value, err)
			}
		}
		for _, text := range []string{"100% \"Zürich\"\r\n+/", strings.Repeat("\n", 5*maxStatusMessageBytes)} {
			actual := status.Convert(client.Invoke(ctx, "/test/ReadMetadata", wrapperspb.String(text), reply))
			if expected := text[:min(len(text), maxStatusMessageBytes)]; actual.Code() != codes.NotFound || actual.Message() != expected {
				t.Errorf("the status is %v, expected NotFound and %q", actual, expected)
			}
		}
	})
}

func TestUnaryResponsesExceedEveryWindow(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		client, reply := f.dialGRPC(), &wrapperspb.StringValue{}
		// The prefix, the tag and the length add 8 bytes, so the second response fills exactly one frame.
		for _, size := range slices.Repeat([]int{0, maxFrameBytes - 8, maxFrameBytes - 7, 3 * initialWindowBytes}, 10) {
			if err := client.Invoke(t.Context(), "/test/ReadBytes", wrapperspb.Int32(int32(size)), reply); err != nil || reply.Value != strings.Repeat("x", size) {
				t.Fatalf("the reply has %d bytes and the error %v, expected %d bytes", len(reply.Value), err, size)
			}
		}
	})
}

func TestCancellationAndIdleTimeoutCloseTheReceiver(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := f.dialGRPC().NewStream(ctx, bidirectional, "/test/Echo")
		testkit.RequireNoError(t, err)
		f.expectOpenCount(1)
		cancel()
		f.expectOpenCount(0)

		client := f.dialRaw(encodeCall(1, "Echo"))
		for _, frame := range [][]byte{encodeData(1, 0, emptyMessage), appendFrame(nil, http2.FramePing, 0, 0, make([]byte, 8))} {
			time.Sleep(idleTimeout - time.Second)
			f.expectOpenCount(1)
			_, err = client.Write(frame)
			testkit.RequireNoError(t, err)
		}
		time.Sleep(2 * time.Second) // A ping does not extend the deadline.
		f.expectOpenCount(0)
	})
}

func TestResetCallsCountUntilTheirHandlersReturn(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		var frames [][]byte
		for id := uint32(1); id < 100; id += 2 {
			frames = append(frames, encodeCall(id, "Block"), encodeData(id, 0, emptyMessage), appendIntegerFrame(nil, http2.FrameRSTStream, id, 0))
		}
		f.dialRaw(frames...)
		f.expectOpenCount(maxStreamCount)
	})
}

func TestIdleCallHasOneGoroutine(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const connectionCount = 20
		synctest.Wait()
		initialCount := runtime.NumGoroutine()
		for range connectionCount {
			f.dialRaw(encodeCall(1, "Block"))
		}
		synctest.Wait()
		if actual := runtime.NumGoroutine() - initialCount; actual >= 2*connectionCount {
			t.Errorf("%d connections have %d goroutines, expected one each", connectionCount, actual)
		}
	})
}

const emptyMessage = "\x00\x00\x00\x00\x00"

// frameCases each follow the headers of a call of method on stream 1.
var frameCases = []struct {
	name, method               string
	frames                     []byte
	expectedData, expectedCode string
}{
	{"split prefix", "Echo", slices.Concat(encodeData(1, 0, "\x00\x00"), encodeData(1, http2.FlagDataEndStream, "\x00\x00\x00"+emptyMessage)), emptyMessage + emptyMessage, "0"},
	{"padding", "Echo", encodeData(1, http2.FlagDataPadded|http2.FlagDataEndStream, "\x02"+emptyMessage+"\x00\x00"), emptyMessage, "0"},
	{"data of another stream", "Echo", slices.Concat(encodeData(3, 0, "data"), encodeData(1, http2.FlagDataEndStream, emptyMessage)), emptyMessage, "0"},
	{"message over the limit", "Echo", encodeData(1, 0, "\x00\xff\xff\xff\xffdata"), "", "8"},
	{"request over the limit", "Block", encodeData(1, 0, "\x00\x00\x01\x00\x00"), "", "8"},
	{"compression", "Echo", encodeData(1, 0, "\x01\x00\x00\x00\x00"), "", "12"},
	{"truncated message", "Echo", encodeData(1, http2.FlagDataEndStream, "\x00\x00\x00\x00\x02a"), "", "13"},
	{"no request", "Block", encodeData(1, http2.FlagDataEndStream, ""), "", "2"},
	{"unknown method", "Other", nil, "", "12"},
	{"reused stream ID", "Echo", encodeCall(1, "Other"), "", "closed"},
	{"frame over the limit", "Echo", encodeData(1, 0, strings.Repeat("\x00", maxFrameBytes+1)), "", "closed"},
}

func TestUnusualAndInvalidFrames(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, c := range frameCases {
			start := time.Now()
			data, code := readResponse(f.dialRaw(encodeCall(1, c.method), c.frames))
			if data != c.expectedData || code != c.expectedCode || time.Since(start) > 0 {
				t.Errorf("%s: got %q and status %s after %v, expected %q and %s at once", c.name, data, code, time.Since(start), c.expectedData, c.expectedCode)
			}
		}
	})
}

// FuzzFrames checks that no input causes a panic, or leaves a goroutine or a Receiver behind.
func FuzzFrames(f *testing.F) {
	for _, c := range frameCases {
		f.Add(append(encodeCall(1, c.method), c.frames...))
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		runFixture(t, func(_ *testing.T, f *fixture) {
			_, _ = io.Copy(io.Discard, f.dialRaw(frames))
		})
	})
}
