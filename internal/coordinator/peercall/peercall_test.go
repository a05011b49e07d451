package peercall

import (
	"context"
	"errors"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// moveServer serves CommitMove with handle, and records the last message.
type moveServer struct {
	peerpb.UnimplementedCoordinatorServer
	handle  func(context.Context, Change[api.RegionMove]) ([]api.Region, error)
	message *peerpb.ChangeRequest
}

func (s *moveServer) CommitMove(ctx context.Context, message *peerpb.ChangeRequest) (*peerpb.JSON, error) {
	s.message = message
	return CommitMove.Serve(ctx, message, s.handle)
}

func TestCallCarriesValuesAndErrors(t *testing.T) {
	change := Change[api.RegionMove]{BaseVersion: 7, BaseDigest: "digest", Value: api.RegionMove{Regions: []string{"fra"}, Shard: 2}}
	expectedReply := []api.Region{{Name: "fra", Shard: 2}}
	var handlerErr error
	server := &moveServer{handle: func(_ context.Context, actual Change[api.RegionMove]) ([]api.Region, error) {
		if !reflect.DeepEqual(actual, change) {
			t.Errorf("the handler received %+v, expected %+v", actual, change)
		}
		return expectedReply, handlerErr
	}}
	client := peer.NewClient(peer.NewLocalTransport(server, nil))
	if actual, err := CommitMove.Call(t.Context(), client, change); err != nil || !reflect.DeepEqual(actual, expectedReply) {
		t.Errorf("Call() = %+v, %v, expected %+v", actual, err, expectedReply)
	}
	// Release 94e35a2e reads this message.
	expectedMessage := &peerpb.ChangeRequest{BaseVersion: 7, BaseDigest: "digest", Value: &peerpb.JSON{Value: []byte(`{"regions":["fra"],"shard":2}`)}}
	if !proto.Equal(server.message, expectedMessage) {
		t.Errorf("the message is %v, expected %v", server.message, expectedMessage)
	}
	handlerErr = errors.New("refused")
	if actual, err := CommitMove.Call(t.Context(), client, change); !errors.Is(err, handlerErr) || actual != nil {
		t.Errorf("Call() = %+v, %v, expected only the error %v", actual, err, handlerErr)
	}
}

func TestMalformedRequestDoesNotReachHandler(t *testing.T) {
	for _, value := range []*peerpb.JSON{nil, {Value: []byte(`{"regions":7}`)}} {
		_, err := CommitMove.Serve(t.Context(), &peerpb.ChangeRequest{Value: value}, func(_ context.Context, change Change[api.RegionMove]) ([]api.Region, error) {
			t.Errorf("the handler received %+v", change)
			return nil, nil
		})
		if err == nil {
			t.Errorf("Serve() accepted the value %q", value.GetValue())
		}
	}
}

// A field that is added to one of the catalog's types fails this test until its message has it too.
func TestCatalogMessagesKeepEveryField(t *testing.T) {
	expected := testkit.NewFilled[struct {
		Commit     ActivationCommit
		Recoveries catalog.Recoveries
	}]()
	message, err := encodeActivationCommit(expected.Commit)
	testkit.RequireNoError(t, err)
	if actual, err := decodeActivationCommit(message); err != nil || !reflect.DeepEqual(actual, expected.Commit) {
		t.Errorf("decoded %+v, %v, expected %+v", actual, err, expected.Commit)
	}
	if actual := DecodeRecoveries(EncodeRecoveries(expected.Recoveries)); !reflect.DeepEqual(actual, expected.Recoveries) {
		t.Errorf("decoded %+v, expected %+v", actual, expected.Recoveries)
	}
}
