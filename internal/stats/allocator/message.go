package allocator

import (
	"time"

	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/planpb"
)

// This file converts between loadStatistics and its message. A message shares no memory with the statistics.

func (s *loadStatistics) convertToMessage() *planpb.LoadStatistics {
	message := &planpb.LoadStatistics{
		Load: encodeRange(s.Load), Regions: convertEach(s.Regions, encodeRegion), Memory: make(map[int64]*planpb.EpochLoad, len(s.Memory)),
		Uplink: &planpb.UplinkUsage{
			UsualBytes: s.Uplink.UsualBytes, KnownCount: s.Uplink.KnownCount, EdgeCount: s.Uplink.EdgeCount, LimitedCount: s.Uplink.LimitedCount,
			FloodedCount: s.Uplink.FloodedCount, NewestBytes: s.Uplink.NewestBytes, ContentBytes: s.Uplink.ContentBytes,
		},
		RosterCount: int64(s.RosterCount), ReportingEdgeCount: int64(s.ReportingEdgeCount), LoadSeconds: s.LoadSeconds,
		IsAssumed: s.IsAssumed, IsWarmingUp: s.IsWarmingUp, UnixSeconds: s.At.Unix(), Nanoseconds: uint32(s.At.Nanosecond()),
	}
	for epoch, load := range s.Memory {
		rises := load.Rises[:]
		for len(rises) > 0 && rises[len(rises)-1] == 0 {
			rises = rises[:len(rises)-1]
		}
		message.Memory[int64(epoch)] = &planpb.EpochLoad{Packets: load.Packets, EdgeCount: int64(load.EdgeCount), RosterCount: int64(load.RosterCount), Rises: rises}
	}
	return message
}

func convertStatisticsMessage(message *planpb.LoadStatistics) *loadStatistics {
	uplink := message.GetUplink()
	statistics := &loadStatistics{
		Load: decodeRange(message.GetLoad()), Regions: convertEach(message.GetRegions(), decodeRegion), Memory: make(forecast.Memory, len(message.GetMemory())),
		Uplink: bytebudget.Usage{
			UsualBytes: uplink.GetUsualBytes(), KnownCount: uplink.GetKnownCount(), EdgeCount: uplink.GetEdgeCount(), LimitedCount: uplink.GetLimitedCount(),
			FloodedCount: uplink.GetFloodedCount(), NewestBytes: uplink.GetNewestBytes(), ContentBytes: uplink.GetContentBytes(),
		},
		RosterCount: int(message.GetRosterCount()), ReportingEdgeCount: int(message.GetReportingEdgeCount()), LoadSeconds: message.GetLoadSeconds(),
		IsAssumed: message.GetIsAssumed(), IsWarmingUp: message.GetIsWarmingUp(), At: time.Unix(message.GetUnixSeconds(), int64(message.GetNanoseconds())).UTC(),
	}
	for epoch, load := range message.GetMemory() {
		decoded := forecast.EpochLoad{Packets: load.GetPackets(), EdgeCount: int(load.GetEdgeCount()), RosterCount: int(load.GetRosterCount())}
		copy(decoded.Rises[:], load.GetRises())
		statistics.Memory[traffic.Epoch(epoch)] = decoded
	}
	return statistics
}

func encodeRange(load forecast.Range) *planpb.LoadRange {
	return &planpb.LoadRange{Lowest: load.Lowest, Low: load.Low, Expected: load.Expected, High: load.High, Usual: load.Usual}
}

func decodeRange(load *planpb.LoadRange) forecast.Range {
	return forecast.Range{Lowest: load.GetLowest(), Low: load.GetLow(), Expected: load.GetExpected(), High: load.GetHigh(), Usual: load.GetUsual()}
}

func encodeRegion(region regionStatistics) *planpb.RegionStatistics {
	message := &planpb.RegionStatistics{
		Name: region.Name, EdgeCount: region.EdgeCount, Load: encodeRange(region.Load), Groups: convertEach(region.Groups, encodeGroup),
		Usage: convertEach(region.Usage, func(used usage) *planpb.Usage {
			return &planpb.Usage{
				Epoch: int64(used.Epoch), Count: used.Count, Packets: used.Packets, Samples: used.Samples, Weight: used.Weight,
				Quantum: used.Quantum, ForcedWeight: used.ForcedWeight, HasStartWeight: used.HasStartWeight,
			}
		}),
	}
	for key, groups := range region.Watches {
		message.Watches = append(message.Watches, &planpb.Watch{
			Dimension: uint32(key.Dimension), KeyGroup: key.Key.Group, KeyValue: key.Key.Value,
			Groups: convertEach(groups, func(group watchGroup) *planpb.WatchGroup {
				return &planpb.WatchGroup{GroupIndex: int64(group.GroupIndex), Count: group.Count, Load: group.Load, Packets: group.Packets, Bytes: group.Bytes}
			}),
		})
	}
	return message
}

func decodeRegion(message *planpb.RegionStatistics) regionStatistics {
	region := regionStatistics{
		Name: message.GetName(), EdgeCount: message.GetEdgeCount(), Load: decodeRange(message.GetLoad()), Groups: convertEach(message.GetGroups(), decodeGroup),
		Usage: convertEach(message.GetUsage(), func(used *planpb.Usage) usage {
			return usage{
				Epoch: traffic.Epoch(used.GetEpoch()), Count: used.GetCount(), Packets: used.GetPackets(), Samples: used.GetSamples(), Weight: used.GetWeight(),
				Quantum: used.GetQuantum(), ForcedWeight: used.GetForcedWeight(), HasStartWeight: used.GetHasStartWeight(),
			}
		}),
		Watches: make(map[WatchedKey][]watchGroup, len(message.GetWatches())),
	}
	for _, watch := range message.GetWatches() {
		key := WatchedKey{Dimension: traffic.Dimension(watch.GetDimension()), Key: traffic.Key{Group: watch.GetKeyGroup(), Value: watch.GetKeyValue()}}
		region.Watches[key] = convertEach(watch.GetGroups(), func(group *planpb.WatchGroup) watchGroup {
			return watchGroup{GroupIndex: int(group.GetGroupIndex()), Count: group.GetCount(), Load: group.GetLoad(), Packets: group.GetPackets(), Bytes: group.GetBytes()}
		})
	}
	return region
}

func encodeGroup(group edgeGroup) *planpb.EdgeGroup {
	message := &planpb.EdgeGroup{
		Count: group.Count, Load: encodeRange(group.Load), ByteScale: group.ByteScale, ForcedShare: group.ForcedShare,
		DirectionCount: group.DirectionCount, ListBytes: group.ListBytes, PeakPacketRate: group.PeakPacketRate,
		ExporterRate: group.ExporterRate, IsStarting: group.IsStarting, StartWeight: group.StartWeight, FixedWeight: group.FixedWeight,
	}
	if lengths := group.Lengths; lengths != nil {
		message.Lengths = &planpb.PacketLengths{
			Packets: lengths.Packets, Bytes: lengths.Bytes, LowestPackets: lengths.LowestPackets, LowestBytes: lengths.LowestBytes,
			Smallest: lengths.Smallest, Largest: lengths.Largest, Limit: lengths.Limit,
		}
	}
	return message
}

func decodeGroup(message *planpb.EdgeGroup) edgeGroup {
	group := edgeGroup{
		Count: message.GetCount(), Load: decodeRange(message.GetLoad()), ByteScale: message.GetByteScale(), ForcedShare: message.GetForcedShare(),
		DirectionCount: message.GetDirectionCount(), ListBytes: message.GetListBytes(), PeakPacketRate: message.GetPeakPacketRate(),
		ExporterRate: message.GetExporterRate(), IsStarting: message.GetIsStarting(), StartWeight: message.GetStartWeight(), FixedWeight: message.GetFixedWeight(),
	}
	if lengths := message.GetLengths(); lengths != nil {
		group.Lengths = &packetLengths{
			Packets: lengths.Packets, Bytes: lengths.Bytes, LowestPackets: lengths.LowestPackets, LowestBytes: lengths.LowestBytes,
			Smallest: lengths.Smallest, Largest: lengths.Largest, Limit: lengths.Limit,
		}
	}
	return group
}

func convertEach[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
