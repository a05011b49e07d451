package member

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// This file fences the generations that an activation has replaced. Both ends of a call check the other's generation, and
// the one that is replaced retires: it becomes a copy. A shard's own members never retire it, because
// a drill that is activated by mistake would then stop the live shard. See journal/activation.md.

// The gRPC metadata of the generations, in decimal. A key that is absent stands for 0.
const (
	callerGenerationMetadataKey = "caller-generation"
	// leastGenerationMetadataKey has the result of State.FindLeastGeneration for the shard that is called.
	leastGenerationMetadataKey = "least-generation"
	// activationMetadataKey marks the calls of an activation, which copies answer too. It has the generation that is meant, or anyGeneration.
	activationMetadataKey = "activation"
	anyGeneration         = "any"
)

func readIncomingValue(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[0]
	}
	return ""
}

func readIncomingNumber(ctx context.Context, key string) uint64 {
	number, _ := strconv.ParseUint(readIncomingValue(ctx, key), 10, 64)
	return number
}

// checkGenerations refuses a call from or to a generation that was replaced. A member without a catalog has yet to join, and has no generation.
func (m *Member) checkGenerations(ctx context.Context, callerShard int) error {
	state := m.Store.State()
	if state.Catalog.Version() == 0 || readIncomingValue(ctx, clusterMetadataKey) == "" {
		return nil
	}
	if least := readIncomingNumber(ctx, leastGenerationMetadataKey); least > 0 && m.Node.Generation() < least {
		err := newSupersededError(m.Shard, least)
		if callerShard != m.Shard {
			m.Retire(err.Error())
		}
		return errortype.Errorf(errortype.ErrPeerUnreachable, "coordinator %s: %s", m.Name, err.Error())
	}
	if least := state.FindLeastGeneration(callerShard); readIncomingNumber(ctx, callerGenerationMetadataKey) < least {
		if callerShard == m.Shard {
			return errortype.Errorf(errortype.ErrPeerUnreachable, "coordinator %s belongs to a later generation of shard %d", m.Name, m.Shard)
		}
		return newSupersededError(callerShard, least)
	}
	return nil
}

func newSupersededError(shard int, generation uint64) error {
	return fmt.Errorf("%w: the data that was restored or forced at %s has replaced this data of shard %d",
		errortype.ErrSuperseded, FormatGeneration(generation), shard)
}

// FormatGeneration returns the time at which generation began.
func FormatGeneration(generation uint64) string {
	return time.Unix(0, int64(generation)).UTC().Format(time.RFC3339)
}

// requireActiveShard is RequireShard that also excludes the generations of the shard that were replaced.
func (m *Member) requireActiveShard(ctx context.Context, number int) context.Context {
	ctx = RequireShard(ctx, number)
	if least := m.Store.State().FindLeastGeneration(number); least > 0 {
		return metadata.AppendToOutgoingContext(ctx, leastGenerationMetadataKey, strconv.FormatUint(least, 10))
	}
	return ctx
}

// Retire makes this coordinator a copy at once. PersistRetirement does so for the whole shard.
func (m *Member) Retire(reason string) {
	if m.retirement.CompareAndSwap(nil, &reason) {
		m.SignalChange()
	}
}

// IsRetired reports whether Retire has been called.
func (m *Member) IsRetired() bool { return m.retirement.Load() != nil }

// PersistRetirement replicates the reason of Retire, if there is one.
func (m *Member) PersistRetirement(ctx context.Context) error {
	if !m.IsRetired() || m.Store.State().Retirement != "" {
		return nil
	}
	if err := m.CheckShardFeatures(catalog.FourthFeatureVersion); err != nil {
		return err
	}
	return m.ProposeCommand(ctx, store.EncodeRetirement(*m.retirement.Load()))
}

// DescribeCopy returns why this coordinator is a copy, and what to do about it. It returns "" for an active one.
func (m *Member) DescribeCopy() string {
	const advice = "; move its data away, or see `sketchmon recover --help`"
	switch state := m.Store.State(); {
	case !m.Node.IsCopy():
		return ""
	case state.Recovery != nil:
		return "it was restored or forced, and waits for `sketchmon recover activate`"
	case state.Retirement != "":
		return state.Retirement + advice
	case m.IsRetired():
		return *m.retirement.Load() + advice
	}
	if names := m.Node.ListOlderMembers(); len(names) > 0 {
		return fmt.Sprintf("%s may still work with the earlier data; stop and replace those, or move this data away", strings.Join(names, " and "))
	}
	return "it is a drill of an earlier release; to activate it, run `sketchmon recover force` first"
}

// ReadFirstShardGeneration returns the generation of the first shard's last activation in this coordinator's catalog, or 0.
func (m *Member) ReadFirstShardGeneration() uint64 {
	return m.Store.State().Catalog.Recoveries().FindActivation(catalog.FirstShard).Generation
}

// CheckActive fails if this coordinator is a copy.
func (m *Member) CheckActive() error {
	if reason := m.DescribeCopy(); reason != "" {
		return fmt.Errorf("%w: coordinator %s is a read-only copy of shard %d: %s", errortype.ErrNotReady, m.Name, m.Shard, reason)
	}
	return nil
}

// RaiseCopyFeatureVersion gives a restored shard the version of this release. Its other members have yet to join, and an earlier release cannot.
func (m *Member) RaiseCopyFeatureVersion(ctx context.Context) error {
	if state := m.Store.State(); state.Recovery == nil || state.FeatureVersion >= catalog.FeatureVersion {
		return nil
	}
	return m.proposeAtAnyVersion(ctx, store.EncodeFeatureVersion(catalog.FeatureVersion))
}

// CallForActivation returns a client of the coordinator at address, which may be a copy, as may this one.
// Unless generation is nil, a coordinator of another generation refuses the calls.
func (m *Member) CallForActivation(address string, generation *uint64) peerpb.CoordinatorClient {
	return NewActivationClient(m.Peers, m.ClusterID(), address, generation)
}

// NewActivationClient is Member.CallForActivation for any caller. clusterID may be empty.
func NewActivationClient(pool *peer.Pool, clusterID, address string, generation *uint64) peerpb.CoordinatorClient {
	expected := anyGeneration
	if generation != nil {
		expected = strconv.FormatUint(*generation, 10)
	}
	return peer.NewClient(func(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
		ctx = metadata.AppendToOutgoingContext(ctx, clusterMetadataKey, clusterID, activationMetadataKey, expected)
		return pool.NewTransport(address)(ctx, method, request, reply, options...)
	})
}

// admitSender checks everything about a call but its cluster and its shard.
func (m *Member) admitSender(ctx context.Context) error {
	if expected := readIncomingValue(ctx, activationMetadataKey); expected != "" {
		if actual := strconv.FormatUint(m.Node.Generation(), 10); expected != anyGeneration && expected != actual {
			return errortype.Errorf(errortype.ErrPeerUnreachable, "coordinator %s has generation %s, and the caller expects %s", m.Name, actual, expected)
		}
		return nil
	}
	if m.Node.IsCopy() {
		return errortype.Errorf(errortype.ErrPeerUnreachable, "coordinator %s is a copy of shard %d", m.Name, m.Shard)
	}
	callerShard, err := strconv.Atoi(readIncomingValue(ctx, callerShardMetadataKey))
	if err != nil {
		return nil //nolint:nilerr // The caller is no coordinator's member.
	}
	if err := m.checkGenerations(ctx, callerShard); err != nil {
		return err
	}
	m.shardCallTimes.Store(callerShard, time.Now())
	return nil
}

// retireIfSuperseded returns err, the result of a call to another coordinator.
func (m *Member) retireIfSuperseded(err error) error {
	if !errors.Is(err, errortype.ErrSuperseded) {
		return err
	}
	m.Retire(err.Error())
	// A caller that passed the sentinel on would retire its own caller.
	return errortype.Errorf(errortype.ErrPeerUnreachable, "%s", err.Error())
}

// FindLastContact returns the time, on the shard's clock, of the newest report from another shard that isSelected accepts.
func (m *Member) FindLastContact(shard catalog.Shard, isSelected func(*peerpb.Report) bool) (last time.Time) {
	for _, member := range shard.Members {
		if report := m.findRecord(member.Name).report; report.Report != nil && isSelected(report.Report) {
			if contact := m.ReadClock().Add(-time.Since(report.createdAt)); contact.After(last) {
				last = contact
			}
		}
	}
	return last
}
