package ingest

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// An edge behind a relay has no connection for a call that a channel does not carry.
func TestChannelsCarryEveryCallOfAnEdgesStream(t *testing.T) {
	ownConnectionMethods := []string{"Join", "Leave", "LookUpAddresses"}
	relayed := (&Server{}).listRelayedMethods()
	for _, method := range ingestpb.Ingest_ServiceDesc.Methods {
		if name := "/" + ingestpb.Ingest_ServiceDesc.ServiceName + "/" + method.MethodName; relayed[name] == nil && !slices.Contains(ownConnectionMethods, method.MethodName) {
			t.Errorf("listRelayedMethods lacks %s", name)
		}
	}
}
