package ingest

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file checks a relay's bundle against its channels, and acknowledges its members on those.
// A member that is not plainly acceptable is returned: its edge sends its summary, which gets the exact outcome.

// bundleMember is an authenticated record of a bundle.
type bundleMember struct {
	bundle.Identity
	session *session
}

// receiveBundle answers received now or after its commit. An error ends the stream.
func (r *relayStream) receiveBundle(received *ingestpb.RelayBundle) error {
	s, records := r.server, received.GetRecords()
	if len(records) == 0 || len(records) > bundle.MaxMemberCount || len(received.GetChannelIds()) != len(records) || len(received.GetTags()) != len(records)*relaylink.TagBytes {
		return status.Errorf(codes.InvalidArgument, "a bundle has %d records, %d channels and %d bytes of tags", len(records), len(received.GetChannelIds()), len(received.GetTags()))
	}
	current, now := s.config.Store.State().Catalog, s.config.Now()
	activation := s.identifyActivation(current, s.config.Shard)
	leadership, _ := s.config.Log.Leadership()
	members, outcomes := make([]bundleMember, len(records)), make([]bundle.Outcome, len(records))
	var refusal error
	for index, record := range records {
		err := errors.New("this coordinator is not the leader")
		if leadership.IsLeader {
			tag := received.GetTags()[index*relaylink.TagBytes:][:relaylink.TagBytes]
			members[index], err = r.authenticateMember(received.GetChannelIds()[index], record, tag)
		}
		if err == nil {
			err = r.checkMember(current, now, members[index])
		}
		if outcomes[index] = bundle.Rebuild; err != nil {
			outcomes[index], refusal = bundle.Excluded, err
		}
	}
	reply := func(outcomes []bundle.Outcome, detail string) {
		result := &ingestpb.BundleResult{Id: received.GetId(), Detail: detail}
		for index, outcome := range outcomes {
			switch outcome {
			case bundle.Accepted:
				s.acknowledgeMember(members[index], ingestpb.Acknowledgement_OUTCOME_ACCEPTED, activation)
			case bundle.Duplicate:
				s.acknowledgeMember(members[index], ingestpb.Acknowledgement_OUTCOME_DUPLICATE, activation)
			case bundle.Rebuild:
				result.RebuildIndexes = append(result.RebuildIndexes, uint32(index))
			default:
				result.ReturnedIndexes = append(result.ReturnedIndexes, uint32(index))
			}
		}
		if len(result.RebuildIndexes)+len(result.ReturnedIndexes) == 0 {
			s.metrics.acceptedBundles.Inc()
		} else {
			s.metrics.refusedBundles.Inc()
		}
		r.sendFrame(&ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_BundleResult{BundleResult: result}})
	}
	if refusal != nil {
		reply(outcomes, refusal.Error())
		return nil
	}
	s.metrics.sent.Observe(members[0].Epoch, now, len(members))
	for _, member := range members {
		member.session.channel.pendingRecordEpoch.Store(int64(member.Epoch))
	}
	// An overloaded leader must still answer pings, or the site's edges would all dial it and send their summaries.
	r.validationSlots <- struct{}{}
	r.workers.Go(func() {
		defer func() { <-r.validationSlots }()
		s.admission.submitBundle(bundle.Bundle{Tables: received.GetTables(), Records: records}, func(outcomes []bundle.Outcome, detail string) {
			reply(outcomes, detail)
			for _, member := range members {
				member.session.channel.pendingRecordEpoch.CompareAndSwap(int64(member.Epoch), 0)
			}
		})
		s.metrics.validated.Observe(members[0].Epoch, s.config.Now(), len(members))
	})
	return nil
}

// authenticateMember returns an error unless the edge of an open channel has written record about itself.
func (r *relayStream) authenticateMember(channelID uint64, record, tag []byte) (bundleMember, error) {
	channel := r.findChannel(channelID)
	if channel == nil || channel.session == nil {
		return bundleMember{}, fmt.Errorf("channel %d is not open", channelID)
	}
	if !channel.authenticator.VerifyFeed(record, tag) {
		r.server.metrics.refusedCredentials.Inc()
		return bundleMember{}, fmt.Errorf("the record of edge %d has a wrong tag", channel.edge.ID)
	}
	channel.session.recordMessage()
	identity, err := bundle.ReadIdentity(record)
	if err == nil && identity.Edge != channel.edge.ID {
		err = fmt.Errorf("the record is of edge %d, and the credential of edge %d", identity.Edge, channel.edge.ID)
	}
	return bundleMember{identity, channel.session}, err
}

// checkMember returns an error unless member is a live summary that the relay may speak for, and that this shard owns.
func (r *relayStream) checkMember(current *catalog.Catalog, now time.Time, member bundleMember) error {
	records := current.ListRecordsUntil(member.Edge, member.Epoch)
	switch {
	case member.Epoch >= traffic.EpochAt(now.Add(traffic.ClockTolerance)) || member.Epoch < traffic.EpochAt(now.Add(-traffic.ClockTolerance))-1:
		return fmt.Errorf("epoch %d is not live at %s", member.Epoch, now.UTC().Format(time.RFC3339Nano))
	case len(records) == 0 || records[0].Region != r.authenticated.Region || records[0].Shard != r.server.config.Shard:
		return fmt.Errorf("edge %d is not in region %q on shard %d in epoch %d", member.Edge, r.authenticated.Region, r.server.config.Shard, member.Epoch)
	case !member.session.liveLimiter.Allow():
		return fmt.Errorf("edge %d exceeds %d live summaries a second", member.Edge, liveSummariesPerSecond)
	}
	return r.server.checkRevocation(current, member.session.authenticated)
}

// acknowledgeMember names the digest, so that no record of other bytes acknowledges the edge's summary.
func (s *Server) acknowledgeMember(member bundleMember, outcome ingestpb.Acknowledgement_Outcome, activation *ingestpb.Activation) {
	s.metrics.outcomes[outcome].Inc()
	s.metrics.bundledSummaries.Inc()
	member.session.sendInTurn(func(message *ingestpb.CoordinatorMessage) {
		message.Acknowledgements = append(message.Acknowledgements, &ingestpb.Acknowledgement{
			Epoch: int64(member.Epoch), Outcome: outcome, Activation: activation, Digest: &member.Digest,
		})
	})
}
