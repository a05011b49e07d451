package history

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/pebbleread"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// ReadShardLoad returns the packets that edgeCount edges of the shard counted in epoch and direction, from the
// table of any dimension that was counted then. Where only the epoch's minute is retained, it returns that minute's
// mean, unless the previous minute has no packets: the traffic may then have begun within it. Otherwise it returns zeros.
func ReadShardLoad(db pebble.Reader, epoch traffic.Epoch, direction traffic.Direction, dimension traffic.Dimension) (packets float64, edgeCount int, err error) {
	id := traffic.TableID{Direction: direction, Dimension: dimension}
	if packets, edgeCount, err = readMeanLoad(db, period{level: epochLevel, first: epoch}, id); err != nil || edgeCount > 0 {
		return packets, edgeCount, err
	}
	index, err := readIndex(db)
	if err != nil || epoch >= traffic.Epoch(index.GetHorizonEpoch()) {
		return 0, 0, err
	}
	minute := findPeriod(minuteLevel, epoch)
	if previousPackets, _, err := readMeanLoad(db, findPeriod(minuteLevel, minute.first-1), id); err != nil || previousPackets == 0 {
		return 0, 0, err
	}
	return readMeanLoad(db, minute, id)
}

// readMeanLoad returns the packets per epoch of a table, and the edges that it covers in any epoch. It returns zeros if there is no table.
func readMeanLoad(db pebble.Reader, p period, id traffic.TableID) (packets float64, edgeCount int, err error) {
	header := &historypb.Header{}
	if exists, err := pebbleread.ReadMessage(db, p.buildTableKey(id, headerPart), header); err != nil || !exists {
		return 0, 0, err
	}
	covered := roaring.New()
	err = covered.UnmarshalBinary(header.GetCoveredIds())
	return header.GetCoveredPackets() / float64(levels[p.level].epochCount), int(covered.GetCardinality()), err
}

// ReadMissingLoads returns the loads of the edges that are missing in epoch and direction, or else in the newest
// recorded epoch, from the table of a dimension that was counted then. They outlast those edges' summaries.
func ReadMissingLoads(db pebble.Reader, epoch traffic.Epoch, direction traffic.Direction, dimension traffic.Dimension) (map[traffic.EdgeID]coverage.Load, error) {
	index, err := readIndex(db)
	if err != nil {
		return nil, err
	}
	header := &historypb.Header{}
	p, _, err := readRecord(db, period{level: epochLevel, first: min(epoch, traffic.Epoch(index.GetNextEpoch())-1)})
	if err != nil {
		return nil, err
	}
	if _, err := pebbleread.ReadMessage(db, p.buildTableKey(traffic.TableID{Direction: direction, Dimension: dimension}, headerPart), header); err != nil {
		return nil, err
	}
	tally := coverage.NewTally()
	decodeLoads(&tally, header)
	return tally.Loads, scanIdleRegions(db, p, direction, "", func(region *historypb.IdleRegion) {
		for _, gap := range region.GetMissing() {
			tally.Loads[traffic.EdgeID(gap.GetEdgeId())] = decodeGapLoad(gap)
		}
	})
}

// firstLoadTag is the second byte of the keys of first loads. It differs from every level.
const firstLoadTag = 0x40

func buildFirstLoadKey(id traffic.EdgeID, direction traffic.Direction) []byte {
	return binary.BigEndian.AppendUint32([]byte{KeyPrefix, firstLoadTag, byte(direction)}, uint32(id))
}

// ReadFirstLoad returns the load that became known after history had recorded a gap of the edge without any, or that
// of a late summary, or else the zero value. It outlasts the edge and its summaries, as that gap does.
func ReadFirstLoad(db pebble.Reader, id traffic.EdgeID, direction traffic.Direction) (coverage.Load, error) {
	gap := &historypb.Gap{}
	if _, err := pebbleread.ReadMessage(db, buildFirstLoadKey(id, direction), gap); err != nil {
		return coverage.Load{}, err
	}
	return decodeGapLoad(gap), nil
}

// recordFirstLoads adds to the command the loads that are known by now of the edges that epoch's record lacks with none.
// It must follow the tables of the next epoch, which may be the first to have such a load.
func (u *update) recordFirstLoads(epoch traffic.Epoch) error {
	p, marker, err := readRecord(u.db, period{level: epochLevel, first: epoch})
	dimensions := listDimensions(marker)
	if err != nil || u.writer.EstimateLoad == nil || len(dimensions) == 0 {
		return err
	}
	for _, direction := range listDirections(marker) {
		header := &historypb.Header{}
		_, err := pebbleread.ReadMessage(u.db, p.buildTableKey(traffic.TableID{Direction: direction, Dimension: dimensions[0]}, headerPart), header)
		gaps := header.GetMissing()
		if err == nil && marker.GetHasIdleRegions() {
			err = scanIdleRegions(u.db, p, direction, "", func(region *historypb.IdleRegion) { gaps = append(gaps, region.GetMissing()...) })
		}
		if err != nil {
			return err
		}
		for _, gap := range gaps {
			edge := traffic.EdgeID(gap.GetEdgeId())
			if load := u.writer.EstimateLoad(edge, direction); load.IsKnown() && !decodeGapLoad(gap).IsKnown() {
				if err := u.setFirstLoad(edge, direction, load); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// recordLateLoads adds to the command the load of each of edges, which have late summaries, unless one is stored.
// Such an edge may have no other summary, and the gaps that are recorded then have no load.
func (u *update) recordLateLoads(edges map[traffic.EdgeID]bool) error {
	if u.writer.EstimateLoad == nil {
		return nil
	}
	for _, edge := range slices.Sorted(maps.Keys(edges)) {
		for direction := range traffic.Direction(traffic.DirectionCount) {
			load := u.writer.EstimateLoad(edge, direction)
			if !load.IsKnown() {
				continue
			}
			stored, err := ReadFirstLoad(u.db, edge, direction)
			if err == nil && !stored.IsKnown() {
				err = u.setFirstLoad(edge, direction, load)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (u *update) setFirstLoad(edge traffic.EdgeID, direction traffic.Direction, load coverage.Load) error {
	stored := &historypb.Gap{}
	setGapLoad(stored, load)
	return u.command.setMessage(buildFirstLoadKey(edge, direction), stored)
}
