// Package peercall binds each method of peerpb.Coordinator that carries JSON to the Go types of its
// request and its reply, so that neither a caller nor a handler encodes anything. See journal/peer-protocol.md.
package peercall

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Method is one method of peerpb.Coordinator. Callers and handlers exchange a Request and a Reply,
// which travel as a RequestMessage and a ReplyMessage.
type Method[Request, Reply any, RequestMessage, ReplyMessage proto.Message] struct {
	invoke  func(peerpb.CoordinatorClient, context.Context, RequestMessage, ...grpc.CallOption) (ReplyMessage, error)
	request Codec[Request, RequestMessage]
	reply   Codec[Reply, ReplyMessage]
}

func newMethod[Request, Reply any, RequestMessage, ReplyMessage proto.Message](
	invoke func(peerpb.CoordinatorClient, context.Context, RequestMessage, ...grpc.CallOption) (ReplyMessage, error),
	request Codec[Request, RequestMessage], reply Codec[Reply, ReplyMessage],
) Method[Request, Reply, RequestMessage, ReplyMessage] {
	return Method[Request, Reply, RequestMessage, ReplyMessage]{invoke: invoke, request: request, reply: reply}
}

// Call sends request through client.
func (m Method[Request, Reply, _, _]) Call(ctx context.Context, client peerpb.CoordinatorClient, request Request, options ...grpc.CallOption) (reply Reply, _ error) {
	requestMessage, err := m.request.Encode(request)
	if err != nil {
		return reply, err
	}
	replyMessage, err := m.invoke(client, ctx, requestMessage, options...)
	if err != nil {
		return reply, err
	}
	return m.reply.Decode(replyMessage)
}

// Serve returns the encoded result of handle. A message that does not decode does not reach handle.
func (m Method[Request, Reply, RequestMessage, ReplyMessage]) Serve(
	ctx context.Context, message RequestMessage, handle func(context.Context, Request) (Reply, error),
) (replyMessage ReplyMessage, _ error) {
	request, err := m.request.Decode(message)
	if err != nil {
		return replyMessage, err
	}
	reply, err := handle(ctx, request)
	if err != nil {
		return replyMessage, err
	}
	return m.reply.Encode(reply)
}

// Codec converts between a Value and the Message that carries it.
type Codec[Value any, Message proto.Message] struct {
	Encode func(Value) (Message, error)
	Decode func(Message) (Value, error)
}

// asMessage returns the codec of a value that is its own message.
func asMessage[Message proto.Message]() Codec[Message, Message] {
	identity := func(message Message) (Message, error) { return message, nil }
	return Codec[Message, Message]{Encode: identity, Decode: identity}
}

func asJSON[Value any]() Codec[Value, *peerpb.JSON] {
	return Codec[Value, *peerpb.JSON]{
		Encode: func(value Value) (*peerpb.JSON, error) {
			encoded, err := json.Marshal(value)
			return &peerpb.JSON{Value: encoded}, err
		},
		Decode: func(message *peerpb.JSON) (value Value, err error) {
			err = json.Unmarshal(message.GetValue(), &value)
			return value, err
		},
	}
}

// Change is a peerpb.ChangeRequest, which describes the fields, with a typed value.
type Change[Value any] struct {
	BaseVersion uint64
	BaseDigest  string
	Value       Value
}

func asChange[Value any]() Codec[Change[Value], *peerpb.ChangeRequest] {
	valueCodec := asJSON[Value]()
	return Codec[Change[Value], *peerpb.ChangeRequest]{
		Encode: func(change Change[Value]) (*peerpb.ChangeRequest, error) {
			value, err := valueCodec.Encode(change.Value)
			return &peerpb.ChangeRequest{BaseVersion: change.BaseVersion, BaseDigest: change.BaseDigest, Value: value}, err
		},
		Decode: func(message *peerpb.ChangeRequest) (Change[Value], error) {
			value, err := valueCodec.Decode(message.GetValue())
			return Change[Value]{BaseVersion: message.GetBaseVersion(), BaseDigest: message.GetBaseDigest(), Value: value}, err
		},
	}
}
