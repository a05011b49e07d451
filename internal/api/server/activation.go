package server

import (
	"context"
	"net"
	"net/http"
	"net/url"

	"github.com/rivermark/sketchmon/internal/api"
)

func (s *server) activateShards(ctx context.Context, r *http.Request, parameters url.Values) (api.Activation, error) {
	isDryRun, err := parseFlag(parameters, "dry_run")
	if err != nil {
		return api.Activation{}, err
	}
	var request api.ActivationRequest
	if err := decodeBody(r, &request); err != nil {
		return api.Activation{}, err
	}
	if request.ShardCount < 1 || request.ShardCount > api.MaxShardCount {
		return api.Activation{}, newBadRequest("shard_count %d is outside [1, %d]", request.ShardCount, api.MaxShardCount)
	}
	if count := len(request.PeerAddresses); count > api.MaxPeerAddressCount {
		return api.Activation{}, newBadRequest("peer_addresses has %d elements, and the limit is %d", count, api.MaxPeerAddressCount)
	}
	for _, address := range request.PeerAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return api.Activation{}, newBadRequest("peer address %q is not host:port", address)
		}
	}
	return s.Admin.ActivateShards(ctx, request, isDryRun)
}
