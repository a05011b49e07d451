package ingest

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file serves the unary calls of an edge behind a relay, which travel in the messages of its channel.

// maxRelayedCallCount limits the unfinished calls of a channel, as edgerpc does for a connection.
const maxRelayedCallCount = 3

// relayedMethod takes an encoded request.
type relayedMethod func(ctx context.Context, request []byte) (proto.Message, error)

// relayedEdgeKey is the context key of the *catalog.Edge that a channel has authenticated.
type relayedEdgeKey struct{}

// listRelayedMethods returns the methods that an edge calls on the connection of its stream, by full name.
func (s *Server) listRelayedMethods() map[string]relayedMethod {
	return map[string]relayedMethod{
		ingestpb.Ingest_SyncExporters_FullMethodName: newRelayedMethod(s.syncExporters, maxExportersBytes),
		ingestpb.Ingest_DeclareLabels_FullMethodName: newRelayedMethod(s.declareLabels, maxLabelsBytes),
		ingestpb.Ingest_AmendEpochs_FullMethodName:   newRelayedMethod(s.amendEpochs, maxAmendmentBytes),
		ingestpb.Ingest_SubmitRows_FullMethodName:    newRelayedMethod(s.submitRows, maxRowsBytes),
		ingestpb.Ingest_FetchRowTable_FullMethodName: newRelayedMethod(s.fetchRowTable, 1<<10),
	}
}

func newRelayedMethod[Request any, Pointer interface {
	*Request
	proto.Message
}, Response proto.Message](handle func(context.Context, Pointer) (Response, error), maxRequestBytes int) relayedMethod {
	return func(ctx context.Context, encoded []byte) (proto.Message, error) {
		if len(encoded) > maxRequestBytes {
			return nil, status.Errorf(codes.ResourceExhausted, "a message of %d bytes exceeds the limit of %d", len(encoded), maxRequestBytes)
		}
		request := Pointer(new(Request))
		if err := proto.Unmarshal(encoded, request); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	}
}

// startCall runs call on a goroutine of its own, and adds its reply to the session's next message.
func (c *relayChannel) startCall(call *ingestpb.RelayedCall) {
	method, exists := c.relay.server.relayedMethods[call.GetMethod()]
	if !exists {
		c.sendReply(call.GetId(), nil, status.Errorf(codes.Unimplemented, "method %q is unknown", call.GetMethod()))
		return
	}
	if c.callCount.Add(1) > maxRelayedCallCount {
		c.callCount.Add(-1)
		c.sendReply(call.GetId(), nil, status.Errorf(codes.Unavailable, "the channel has its limit of %d calls", maxRelayedCallCount))
		return
	}
	c.relay.workers.Go(func() {
		response, err := method(context.WithValue(c.relay.stream.Context(), relayedEdgeKey{}, c.edge), call.GetBody())
		c.callCount.Add(-1)
		c.sendReply(call.GetId(), response, err)
	})
}

func (c *relayChannel) sendReply(id uint64, response proto.Message, err error) {
	reply := &ingestpb.RelayedCall{Id: id}
	if err == nil {
		reply.Body, err = proto.Marshal(response)
	}
	if result := status.Convert(err); err != nil {
		reply.StatusCode, reply.StatusMessage = uint32(result.Code()), result.Message()
	}
	c.session.sendInTurn(func(message *ingestpb.CoordinatorMessage) {
		if message.CallReplies = append(message.CallReplies, reply); len(message.CallReplies) > 4*maxRelayedCallCount {
			c.End(status.Errorf(codes.ResourceExhausted, "the edge has left %d replies unread", len(message.CallReplies)))
		}
	})
}
