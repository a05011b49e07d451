package catalogsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// This file finds the coordinators of every generation, for an activation.

// surveyedMember is a peerpb.MemberState with its catalog decoded.
type surveyedMember struct {
	*peerpb.MemberState
	shardMap   []catalog.Shard
	recoveries catalog.Recoveries
}

func decodeMember(state *peerpb.MemberState) surveyedMember {
	return surveyedMember{MemberState: state, shardMap: peercall.DecodeShards(state.ShardMap), recoveries: peercall.DecodeRecoveries(state.Recoveries)}
}

func (m surveyedMember) String() string { return fmt.Sprintf("%s at %s", m.Name, m.Address) }

// ownShard returns the member's shard as its Raft group knows it.
func (m surveyedMember) ownShard() (own catalog.Shard) {
	for _, shard := range m.shardMap {
		if shard.Number == int(m.Shard) {
			own = shard
		}
	}
	return own
}

// survey is what the coordinators of a cluster have replied.
type survey struct {
	// members has those that the surveying coordinator reaches, and indirectMembers those that the leaders among them reach.
	members, indirectMembers []surveyedMember
	// failures has the error of each address that has not replied.
	failures map[string]error
}

// DescribeMember implements peerpb.CoordinatorServer.
func (s *Syncer) DescribeMember(context.Context, *emptypb.Empty) (*peerpb.MemberState, error) {
	return s.describeMember(s.store.State())
}

func (s *Syncer) describeMember(state *store.State) (*peerpb.MemberState, error) {
	described := &peerpb.MemberState{
		Name: s.name, Shard: int32(s.shard), ClusterId: s.membership.ClusterID(), Generation: s.replica.Generation(),
		IsLeader: s.replica.IsLeader(), FeatureVersion: uint32(state.FeatureVersion), Seal: state.Seal,
		CatalogVersion: state.Catalog.Version(), CatalogFeatureVersion: uint32(state.Catalog.FeatureVersion()),
		ShardMap: peercall.EncodeShards(s.membership.ListShards(state.Catalog)), Recoveries: peercall.EncodeRecoveries(state.Catalog.Recoveries()),
		KnownAddresses: s.listKnownAddresses(),
	}
	if state.Recovery != nil {
		described.IsRestored, described.LostEpoch = true, int64(state.Recovery.FirstEpoch)
	} else if s.replica.IsInactive() {
		described.Retirement = s.activity.DescribeCopy()
	}
	var err error
	described.RefreshedEpoch, err = s.findRefreshedEpoch()
	return described, err
}

// listKnownAddresses returns every peer address in this coordinator's catalog, Raft group and configuration.
func (s *Syncer) listKnownAddresses() []string {
	addresses := slices.Concat(s.firstShardPeers, s.seeds)
	for _, number := range s.store.State().Catalog.ShardNumbers() {
		addresses = append(addresses, s.membership.ListPeerAddresses(number)...)
	}
	for _, described := range s.membership.DescribeOwnShard().Members {
		addresses = append(addresses, described.PeerAddress)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// SurveyMembers implements peerpb.CoordinatorServer.
func (s *Syncer) SurveyMembers(ctx context.Context, request *peerpb.Addresses) (*peerpb.MemberStates, error) {
	states, _ := s.describeAddresses(ctx, request.Addresses)
	return &peerpb.MemberStates{States: states}, nil
}

// describeAddresses calls DescribeMember at each of addresses. It takes at most member.RemoteTimeout.
func (s *Syncer) describeAddresses(ctx context.Context, addresses []string) (states []*peerpb.MemberState, failures map[string]error) {
	ctx, cancel := context.WithTimeout(ctx, member.RemoteTimeout)
	defer cancel()
	replies, errs := make([]*peerpb.MemberState, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			replies[index], errs[index] = s.peers.CallForActivation(address, nil).DescribeMember(ctx, &emptypb.Empty{})
		})
	}
	calls.Wait()
	failures = map[string]error{}
	for index, address := range addresses {
		if errs[index] != nil {
			failures[address] = errs[index]
			continue
		}
		replies[index].Address = address
		states = append(states, replies[index])
	}
	return states, failures
}

// surveyCluster asks the coordinators at hints, and all that those and this one know.
// Every leader then asks them too, since it may reach a coordinator that this one does not.
func (s *Syncer) surveyCluster(ctx context.Context, hints []string) (survey, error) {
	result := survey{failures: map[string]error{}}
	var asked []string
	for pending := append(s.listKnownAddresses(), hints...); len(pending) > 0; {
		pending = slices.Compact(slices.Sorted(slices.Values(pending)))
		asked = append(asked, pending...)
		states, failures := s.describeAddresses(ctx, pending)
		pending = nil
		for _, state := range states {
			result.members = append(result.members, decodeMember(state))
			pending = append(pending, state.KnownAddresses...)
		}
		pending = slices.DeleteFunc(pending, func(address string) bool { return slices.Contains(asked, address) })
		for address, err := range failures {
			if result.failures[address] = err; errors.Is(err, errortype.ErrVersionMismatch) {
				return result, fmt.Errorf("%w: the coordinator at %s runs an earlier release; upgrade it or stop it", errortype.ErrConflict, address)
			}
		}
	}
	var err error
	result.indirectMembers, err = s.surveyThroughLeaders(ctx, result)
	return result, err
}

// surveyThroughLeaders returns the coordinators that the leaders of direct reach among its failures.
func (s *Syncer) surveyThroughLeaders(ctx context.Context, direct survey) (indirectMembers []surveyedMember, _ error) {
	request := &peerpb.Addresses{}
	for address := range direct.failures {
		request.Addresses = append(request.Addresses, address)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*member.RemoteTimeout)
	defer cancel()
	replies, errs := make([]*peerpb.MemberStates, len(direct.members)), make([]error, len(direct.members))
	var calls sync.WaitGroup
	for index, surveyed := range direct.members {
		if surveyed.IsLeader && len(request.Addresses) > 0 {
			calls.Go(func() { replies[index], errs[index] = s.callMember(surveyed).SurveyMembers(ctx, request) })
		}
	}
	calls.Wait()
	for _, reply := range replies {
		for _, state := range reply.GetStates() {
			indirectMembers = append(indirectMembers, decodeMember(state))
		}
	}
	return indirectMembers, cmp.Or(errs...)
}

// callMember returns a client of surveyed, which fails once that has another generation.
func (s *Syncer) callMember(surveyed surveyedMember) peerpb.CoordinatorClient {
	return s.peers.CallForActivation(surveyed.Address, &surveyed.Generation)
}
