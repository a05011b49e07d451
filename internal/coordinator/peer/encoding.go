package peer

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// EncodeErrors is the server interceptor that lets a handler's error keep its problem type in the caller.
func EncodeErrors(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	reply, err := handler(ctx, request)
	if err == nil {
		return reply, nil
	}
	problem := errortype.ConvertError(err)
	// A protobuf string must be valid UTF-8.
	detail := strings.ToValidUTF8(problem.Detail, "\uFFFD")
	encoded, err := status.New(codes.Unknown, detail).WithDetails(&peerpb.Failure{Type: problem.Type, Status: int32(problem.Status)})
	if err != nil {
		return nil, err
	}
	return nil, encoded.Err()
}

// decodeError converts the result of a call to address. A status without a Failure comes from gRPC itself.
func decodeError(err error, address string) error {
	if err == nil {
		return nil
	}
	failure := status.Convert(err)
	for _, detail := range failure.Details() {
		if detail, isFailure := detail.(*peerpb.Failure); isFailure {
			return &errortype.Problem{Type: detail.Type, Status: int(detail.Status), Detail: failure.Message()}
		}
	}
	switch failure.Code() {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		return fmt.Errorf("%w at %s: %s", errortype.ErrPeerUnreachable, address, failure.Message())
	case codes.Unimplemented:
		return fmt.Errorf("%w: the coordinator at %s runs another version; %s", errortype.ErrVersionMismatch, address, upgradeAdvice)
	default:
		return fmt.Errorf("call the coordinator at %s: %s", address, failure.Message())
	}
}

const upgradeAdvice = "restart all coordinators together with one version"

// RefuseUnknownService is the handler for grpc.UnknownServiceHandler. Service names include the
// protocol's version, so it answers every call, Raft's included, from a coordinator with another one.
func RefuseUnknownService(_ any, stream grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(stream)
	return status.Errorf(codes.Unimplemented, "%v: this coordinator serves %s, not %s; %s",
		errortype.ErrVersionMismatch, peerpb.Coordinator_ServiceDesc.ServiceName, method, upgradeAdvice)
}
