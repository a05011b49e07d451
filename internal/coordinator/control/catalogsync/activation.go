package catalogsync

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// This file turns copies into active shards: seal, adopt, commit. Any coordinator can drive
// those steps, and each can be repeated after a failure. See journal/activation.md.

// ActivateShards implements api.Admin.
func (a *Admin) ActivateShards(ctx context.Context, request api.ActivationRequest, isDryRun bool) (api.Activation, error) {
	surveyed, plan, err := a.syncer.surveyAndPlan(ctx, request)
	// A call to a copy that has just started fails until the next dial, and the activation would succeed without it.
	if err == nil && isDryRun && len(plan.listLeaders()) < len(plan) && wait.Sleep(ctx, redialTimeout) {
		surveyed, plan, err = a.syncer.surveyAndPlan(ctx, request)
	}
	if err != nil {
		return api.Activation{}, err
	}
	if isDryRun {
		return plan.describe(api.ShardCopy), nil
	}
	if err := plan.checkGenerations(request.Generations); err != nil {
		return api.Activation{}, err
	}
	activation := plan.describe(api.ShardActivated)
	committed, err := a.syncer.executePlan(ctx, plan)
	if err != nil {
		return api.Activation{}, err
	}
	if committed.UnconfirmedEpoch != nil {
		activation.UnconfirmedEpoch = new(traffic.Epoch(committed.UnconfirmedEpoch.Epoch))
	}
	a.syncer.waitForPolls(ctx, plan, surveyed.members)
	return activation, nil
}

// redialTimeout exceeds the longest backoff of a peer.Pool.
const redialTimeout = time.Second

func (s *Syncer) surveyAndPlan(ctx context.Context, request api.ActivationRequest) (survey, activationPlan, error) {
	surveyed, err := s.surveyCluster(ctx, request.PeerAddresses)
	if err != nil {
		return surveyed, nil, err
	}
	plan, err := planActivation(surveyed, request.ShardCount)
	return surveyed, plan, err
}

// pollWaitTimeout exceeds the delay with which a coordinator connects again to one that has just started.
const pollWaitTimeout = 5 * time.Second

// waitForPolls returns once the members of plan's generations reach each of its shards, or after pollWaitTimeout.
// Their polls have failed while a shard was a copy, and until the next one they would refuse the operator's next command.
func (s *Syncer) waitForPolls(ctx context.Context, plan activationPlan, members []surveyedMember) {
	ctx, cancel := context.WithTimeout(ctx, pollWaitTimeout)
	defer cancel()
	isPlanned := func(number int32) bool { return int(number) < len(plan) && plan[number].MemberState != nil }
	var calls sync.WaitGroup
	for _, surveyed := range members {
		if isPlanned(surveyed.Shard) && surveyed.Generation == plan[surveyed.Shard].Generation {
			calls.Go(func() {
				for isWaiting := true; isWaiting; {
					report, _ := s.callMember(surveyed).ReportStatus(ctx, &emptypb.Empty{}) // A member that is down refuses no command.
					isWaiting = slices.ContainsFunc(report.GetSilentShards(), isPlanned) && wait.Sleep(ctx, syncInterval)
				}
			})
		}
	}
	calls.Wait()
}

func (s *Syncer) executePlan(ctx context.Context, plan activationPlan) (*peerpb.ActivationReply, error) {
	plan, err := s.sealShards(ctx, plan)
	if err != nil {
		return nil, err
	}
	first, source := plan[catalog.FirstShard], plan.findSource()
	if err := s.adoptLog(ctx, first, source, source.CatalogVersion); err != nil {
		return nil, err
	}
	commit := peercall.ActivationCommit{Restored: plan.describeRestored(), AdoptedVersion: source.CatalogVersion}
	for _, leader := range plan.listLeaders() {
		commit.Shards = append(commit.Shards, leader.ownShard())
	}
	committed, err := peercall.CommitActivation.Call(ctx, s.callMember(first), commit)
	if err != nil {
		return nil, err
	}
	// The change activates each copy that applies it, and tells the other shards of the new addresses.
	var calls errgroup.Group
	for _, leader := range plan.listLeaders() {
		calls.Go(func() error { return s.adoptLog(ctx, leader, first, committed.Version) })
	}
	return committed, calls.Wait()
}

// sealShards returns plan with the states that follow the seals. If the first shard is active, it only prepares the copies.
func (s *Syncer) sealShards(ctx context.Context, plan activationPlan) (activationPlan, error) {
	first, sealed := plan[catalog.FirstShard], slices.Clone(plan)
	var calls errgroup.Group
	for _, leader := range plan.listLeaders() {
		request := &peerpb.Seal{}
		if first.IsRestored && leader.Shard != catalog.FirstShard {
			request.Generation = first.Generation
		}
		calls.Go(func() error {
			state, err := s.callMember(leader).SealShard(ctx, request)
			if err != nil {
				return fmt.Errorf("seal shard %d: %w", leader.Shard, err)
			} else if state.Retirement != "" {
				return newConflict("shard %d is a read-only copy: %s", leader.Shard, state.Retirement)
			}
			state.Address = leader.Address
			sealed[leader.Shard] = decodeMember(state)
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return sealed, sealed.check()
}

// adoptLog returns once the shard of leader has the log of source up to version.
func (s *Syncer) adoptLog(ctx context.Context, leader, source surveyedMember, version uint64) error {
	if leader.Shard == source.Shard {
		return nil
	}
	request := &peerpb.Adoption{Address: source.Address, Generation: source.Generation, Version: version}
	if _, err := s.callMember(leader).AdoptCatalog(ctx, request); err != nil {
		return fmt.Errorf("copy the catalog of shard %d to shard %d: %w", source.Shard, leader.Shard, err)
	}
	return nil
}

// SealShard implements peerpb.CoordinatorServer.
func (s *Syncer) SealShard(ctx context.Context, request *peerpb.Seal) (*peerpb.MemberState, error) {
	if err := s.features.RaiseCopyFeatureVersion(ctx); err != nil {
		return nil, err
	}
	if request.Generation != 0 {
		if err := s.features.CheckShardFeatures(catalog.FifthFeatureVersion); err != nil {
			return nil, err
		}
		if err := s.log.ProposeCommand(ctx, store.EncodeSeal(request.Generation)); err != nil {
			return nil, convertCatalogError(err)
		}
	}
	state, err := s.log.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	return s.describeMember(state)
}

// AdoptCatalog implements peerpb.CoordinatorServer.
func (s *Syncer) AdoptCatalog(ctx context.Context, request *peerpb.Adoption) (*emptypb.Empty, error) {
	state, err := s.log.ReadState(ctx)
	switch {
	case err != nil || state.Catalog.HasVersion(request.Version):
		return &emptypb.Empty{}, err
	case s.shard != catalog.FirstShard && request.Generation < state.Seal:
		return nil, newConflict("shard %d is sealed for a later generation of the first shard", s.shard)
	case s.shard == catalog.FirstShard && state.Recovery == nil:
		return nil, newConflict("the first shard is active, and lacks version %d of the catalog", request.Version)
	}
	if err := s.syncChanges(ctx, s.peers.CallForActivation(request.Address, &request.Generation), true); err != nil {
		return nil, err
	}
	if current := s.store.State().Catalog; !current.HasVersion(request.Version) {
		return nil, newConflict("shard %d has version %d of the catalog, which lacks version %d", s.shard, current.Version(), request.Version)
	}
	return &emptypb.Empty{}, nil
}

// CommitActivation serves peercall.CommitActivation.
func (s *Syncer) CommitActivation(ctx context.Context, commit peercall.ActivationCommit) (*peerpb.ActivationReply, error) {
	current, err := s.commitVersionedChange(ctx, func(state *store.State) (catalog.Change, error) { return s.prepareActivation(state, commit) })
	if err != nil {
		return nil, err
	}
	reply := &peerpb.ActivationReply{Version: current.Version()}
	if epoch, isUnconfirmed := current.UnconfirmedEpoch(); isUnconfirmed {
		reply.UnconfirmedEpoch = &peerpb.Epoch{Epoch: int64(epoch)}
	}
	return reply, nil
}

func (s *Syncer) prepareActivation(state *store.State, commit peercall.ActivationCommit) (catalog.Change, error) {
	current, restored := state.Catalog, slices.Clone(commit.Restored)
	if state.Recovery == nil {
		if err := s.activity.CheckActive(); err != nil {
			return catalog.Change{}, err
		}
	} else if len(restored) == 0 || restored[0].Generation != state.Recovery.Generation || current.Version() != commit.AdoptedVersion {
		return catalog.Change{}, fmt.Errorf("%w: the first shard has changed during the activation", errortype.ErrNotReady)
	}
	for index, shard := range restored {
		// A join that was pending before this contact has reached the catalog.
		if contact := s.reports.FindLastContact(current.Shard(shard.Shard), hasForwardedJoins); shard.Shard != catalog.FirstShard && !contact.IsZero() {
			restored[index].BlindEpoch = max(shard.BlindEpoch, traffic.EpochAt(contact))
		}
	}
	change, err := current.PrepareActivation(restored, s.readCurrentEpoch())
	for index := 0; err == nil && change.Activation != nil && index < len(commit.Shards); index++ {
		var shards []catalog.Shard
		shards, err = current.PrepareRegistration(commit.Shards[index])
		change.Shards = append(change.Shards, shards...)
	}
	return change, err
}

// hasForwardedJoins reports whether report is from a leader whose shard has no pending join.
func hasForwardedJoins(report *peerpb.Report) bool {
	hosts, err := peercall.UnenrolledHosts.Decode(report.UnenrolledHosts)
	return err == nil && report.State == "leader" && !slices.ContainsFunc(hosts, func(host api.UnenrolledHost) bool { return host.State == api.HostPending })
}
