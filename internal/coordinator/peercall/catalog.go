package peercall

import (
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// This file converts the parts of the catalog that the steps of an activation exchange as protobuf messages.

// ActivationCommit is a peerpb.ActivationCommit, which describes the fields.
type ActivationCommit struct {
	Restored       []catalog.RestoredShard
	Shards         []catalog.Shard
	AdoptedVersion uint64
}

func encodeActivationCommit(commit ActivationCommit) (*peerpb.ActivationCommit, error) {
	restored := convertEach(commit.Restored, func(shard catalog.RestoredShard) *peerpb.RestoredShard {
		return &peerpb.RestoredShard{Activation: encodeActivation(shard.ShardActivation), BlindEpoch: int64(shard.BlindEpoch)}
	})
	return &peerpb.ActivationCommit{Restored: restored, Shards: EncodeShards(commit.Shards), AdoptedVersion: commit.AdoptedVersion}, nil
}

func decodeActivationCommit(message *peerpb.ActivationCommit) (ActivationCommit, error) {
	restored := convertEach(message.GetRestored(), func(shard *peerpb.RestoredShard) catalog.RestoredShard {
		return catalog.RestoredShard{ShardActivation: decodeActivation(shard.GetActivation()), BlindEpoch: traffic.Epoch(shard.GetBlindEpoch())}
	})
	return ActivationCommit{Restored: restored, Shards: DecodeShards(message.GetShards()), AdoptedVersion: message.GetAdoptedVersion()}, nil
}

// EncodeShards returns the messages of the entries of a shard map.
func EncodeShards(shards []catalog.Shard) []*peerpb.Shard {
	return convertEach(shards, func(shard catalog.Shard) *peerpb.Shard {
		members := convertEach(shard.Members, func(member catalog.Member) *peerpb.ShardMember {
			return &peerpb.ShardMember{Name: member.Name, PeerAddress: member.PeerAddress, IngestAddress: member.IngestAddress}
		})
		return &peerpb.Shard{
			Number: int32(shard.Number), Members: members, TakesNoRegions: shard.TakesNoRegions,
			Layer: string(shard.Layer.Name), MaxDelayNanoseconds: int64(shard.Layer.MaxDelay),
		}
	})
}

// DecodeShards is the inverse of EncodeShards.
func DecodeShards(messages []*peerpb.Shard) []catalog.Shard {
	return convertEach(messages, func(message *peerpb.Shard) catalog.Shard {
		members := convertEach(message.GetMembers(), func(member *peerpb.ShardMember) catalog.Member {
			return catalog.Member{Name: member.GetName(), PeerAddress: member.GetPeerAddress(), IngestAddress: member.GetIngestAddress()}
		})
		return catalog.Shard{
			Number: int(message.GetNumber()), Members: members, TakesNoRegions: message.GetTakesNoRegions(),
			Layer: catalog.Layer{Name: traffic.Layer(message.GetLayer()), MaxDelay: time.Duration(message.GetMaxDelayNanoseconds())},
		}
	})
}

// EncodeRecoveries returns the message of recoveries.
func EncodeRecoveries(recoveries catalog.Recoveries) *peerpb.Recoveries {
	return &peerpb.Recoveries{
		Branches: convertEach(recoveries.Branches, func(branch catalog.Branch) *peerpb.Branch {
			return &peerpb.Branch{BaseVersion: branch.BaseVersion, Version: branch.Version}
		}),
		Activations:     convertEach(recoveries.Activations, encodeActivation),
		RepetitionEpoch: int64(recoveries.RepetitionEpoch),
		ReceiptEpochs:   convertEpochs[int64](recoveries.ReceiptEpochs),
		BlindSpans: convertEach(recoveries.BlindSpans, func(span catalog.BlindSpan) *peerpb.BlindSpan {
			return &peerpb.BlindSpan{FirstEpoch: int64(span.FirstEpoch), EndEpoch: int64(span.EndEpoch), Regions: span.Regions}
		}),
	}
}

// DecodeRecoveries is the inverse of EncodeRecoveries.
func DecodeRecoveries(message *peerpb.Recoveries) catalog.Recoveries {
	return catalog.Recoveries{
		Branches: convertEach(message.GetBranches(), func(branch *peerpb.Branch) catalog.Branch {
			return catalog.Branch{BaseVersion: branch.GetBaseVersion(), Version: branch.GetVersion()}
		}),
		Activations:     convertEach(message.GetActivations(), decodeActivation),
		RepetitionEpoch: traffic.Epoch(message.GetRepetitionEpoch()),
		ReceiptEpochs:   convertEpochs[traffic.Epoch](message.GetReceiptEpochs()),
		BlindSpans: convertEach(message.GetBlindSpans(), func(span *peerpb.BlindSpan) catalog.BlindSpan {
			return catalog.BlindSpan{FirstEpoch: traffic.Epoch(span.GetFirstEpoch()), EndEpoch: traffic.Epoch(span.GetEndEpoch()), Regions: span.GetRegions()}
		}),
	}
}

// convertEpochs returns nil for an empty map.
func convertEpochs[To, From ~int64](epochs map[string]From) (converted map[string]To) {
	if len(epochs) > 0 {
		converted = make(map[string]To, len(epochs))
	}
	for name, epoch := range epochs {
		converted[name] = To(epoch)
	}
	return converted
}

func encodeActivation(activation catalog.ShardActivation) *peerpb.ShardActivation {
	return &peerpb.ShardActivation{
		Shard: int32(activation.Shard), Generation: activation.Generation, LostEpoch: int64(activation.LostEpoch),
		PreviousGeneration: activation.PreviousGeneration, IsHeld: activation.IsHeld,
	}
}

func decodeActivation(message *peerpb.ShardActivation) catalog.ShardActivation {
	return catalog.ShardActivation{
		Shard: int(message.GetShard()), Generation: message.GetGeneration(), LostEpoch: traffic.Epoch(message.GetLostEpoch()),
		PreviousGeneration: message.GetPreviousGeneration(), IsHeld: message.GetIsHeld(),
	}
}

func convertEach[From, To any](values []From, convert func(From) To) (converted []To) {
	for _, value := range values {
		converted = append(converted, convert(value))
	}
	return converted
}
