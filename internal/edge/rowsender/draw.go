package rowsender

import (
	"cmp"
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	lastEpoch traffic.Epoch = math.MaxInt32 * 2
	// maxPlanCount exceeds the plans that arrive between an epoch's own and its draw.
	maxPlanCount = 4
	// maxRiseAge is the distance in epochs from which a plan's risen customers no longer apply.
	maxRiseAge        = samplerow.MinuteEpochCount
	fetchTimeout      = time.Second
	planStoreInterval = time.Hour
	// A smaller block is compressed only when its minute is sent.
	minCompressedRowCount = 384
	// A spooled block takes at most about spooledBlockBytes, and spooledRowBytes for each row.
	spooledBlockBytes, spooledRowBytes = 256, 48
	// minSpooledRowLimit applies to a spool that is too small for a day.
	minSpooledRowLimit = 4
)

// SealedEpoch describes the summary of an epoch.
type SealedEpoch struct {
	Epoch traffic.Epoch
	// Digest and Checksum are the results of pull.ComputeDigest and summary.ComputeChecksum.
	Digest   uint64
	Checksum uint32
	// CustomerMapDigests is indexed by direction.
	CustomerMapDigests [traffic.DirectionCount]uint64
	// IsHeld is set if the summary waits for a judgment of the clock. The rows then have the mark for an
	// unverified clock until ConfirmClock, so that a crash can leave a needless mark but never lose one.
	IsHeld bool
}

// AddEpoch makes the sender draw the rows of an epoch that the sample memories have committed. It never blocks.
func (s *Sender) AddEpoch(sealed SealedEpoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The sample memories have deleted any older epoch.
	s.undrawn = append(s.undrawn[max(len(s.undrawn)-pull.MaxEpochCount, 0):], sealed)
}

// ConfirmClock states that the held summary of epoch is sent without the mark for an unverified clock. It never blocks.
func (s *Sender) ConfirmClock(epoch traffic.Epoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.verifiedEpochs = append(s.verifiedEpochs, epoch)
}

// AddPlans takes the leader's plans of an epoch. It never blocks.
func (s *Sender) AddPlans(plans *rowpb.Plans) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.plans = append(s.plans, plans)
	// While its own shard is down, an edge can get the plans of one that counts no egress. Its last plan for egress must outlast those.
	for index := len(s.plans) - maxPlanCount - 1; index >= 0; index-- {
		if isSuperseded(s.plans[index], s.plans[index+1:]) {
			s.plans = slices.Delete(s.plans, index, index+1)
		}
	}
	wait.SendSignal(s.planned)
}

func hasPlan(plans *rowpb.Plans, direction traffic.Direction) bool {
	return int(direction) < len(plans.GetDirections()) && plans.GetDirections()[direction].GetBaseWeight() > 0
}

// isSuperseded reports whether later has a plan for each direction for which plans has one.
func isSuperseded(plans *rowpb.Plans, later []*rowpb.Plans) bool {
	for direction := range traffic.Direction(traffic.DirectionCount) {
		if hasPlan(plans, direction) && !slices.ContainsFunc(later, func(other *rowpb.Plans) bool { return hasPlan(other, direction) }) {
			return false
		}
	}
	return true
}

// selectPlan returns the plan of direction whose epoch is nearest to epoch, or nil if there is none.
// hasOwnLoad is set if it rests on this edge's summary of epoch. Such a plan outranks another shard's of the same epoch.
func (s *Sender) selectPlan(epoch traffic.Epoch, direction traffic.Direction) (selected *rowpb.Plan, hasOwnLoad bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	minDistance := traffic.Epoch(math.MaxInt64)
	for _, plans := range s.plans {
		offset := epoch - traffic.Epoch(plans.GetEpoch())
		isOwn := offset == 0 && !plans.GetLacksEdge()
		if distance := max(offset, -offset); distance <= minDistance && hasPlan(plans, direction) && (isOwn || !hasOwnLoad) {
			selected, minDistance, hasOwnLoad = plans.GetDirections()[direction], distance, isOwn
		}
	}
	if selected != nil && minDistance >= maxRiseAge {
		selected = proto.CloneOf(selected)
		selected.RisenCustomers, selected.RisenWeights = nil, nil
	}
	return selected, hasOwnLoad
}

// isReadyToDraw reports whether the newest plans are those of epoch, and name no table that has yet to be fetched.
func (s *Sender) isReadyToDraw(epoch traffic.Epoch) bool {
	s.mutex.Lock()
	newest := s.plans[len(s.plans)-1]
	s.mutex.Unlock()
	for direction, plan := range newest.GetDirections() {
		if direction < len(s.tables) && s.config.Memories[direction] != nil && plan.GetTableId() != 0 && plan.GetTableId() != s.tables[direction].ID {
			return false
		}
	}
	return traffic.Epoch(newest.GetEpoch()) == epoch
}

// fetchTables replaces each table that the newest plan does not name. After a failure, the earlier one serves.
// It stores a plan with each table, and one without a table after each planStoreInterval.
func (s *Sender) fetchTables(ctx context.Context) {
	for direction, memory := range s.config.Memories {
		plan, _ := s.selectPlan(traffic.EpochAt(s.config.Now()), traffic.Direction(direction))
		if memory != nil && plan != nil && plan.GetTableId() == 0 && s.tables[direction].ID == 0 && time.Since(s.planStoreTimes[direction]) >= planStoreInterval {
			s.storePlan(traffic.Direction(direction), plan, &rowpb.Table{})
		}
		if memory == nil || plan.GetTableId() == 0 || plan.GetTableId() == s.tables[direction].ID {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
		message, err := s.link.FetchRowTable(ctx, &rowpb.TableRequest{Id: plan.GetTableId(), Direction: uint32(direction)})
		if cancel(); err != nil {
			continue
		}
		if table, err := samplerow.DecodeTable(message); err != nil {
			s.config.Logger.Error("table of sample rows ignored", "error", err)
		} else {
			s.tables[direction] = table
			s.storePlan(traffic.Direction(direction), plan, message)
		}
	}
}

func (s *Sender) formatPlanPath(direction traffic.Direction) string {
	return filepath.Join(s.spool.directory, "plan-"+direction.String())
}

// storePlan writes a plan and its table, for a run that starts without a coordinator.
func (s *Sender) storePlan(direction traffic.Direction, plan *rowpb.Plan, table *rowpb.Table) {
	s.planStoreTimes[direction] = time.Now()
	err := os.MkdirAll(s.spool.directory, 0o700)
	if err == nil {
		err = os.WriteFile(s.formatPlanPath(direction), appendRecord(appendRecord(nil, plan), table), 0o600)
	}
	s.reportSpoolError(err)
}

// loadPlan reads what storePlan has written. A leader replaces what is lost or damaged.
func (s *Sender) loadPlan() {
	stored := &rowpb.Plans{Directions: make([]*rowpb.Plan, traffic.DirectionCount)}
	for direction := range s.tables {
		data, _ := os.ReadFile(s.formatPlanPath(traffic.Direction(direction)))
		plan, message := &rowpb.Plan{}, &rowpb.Table{}
		data, isPlanStored := cutRecord(data, plan)
		if _, hasTable := cutRecord(data, message); isPlanStored && plan.GetTableId() == 0 {
			stored.Directions[direction] = plan
		} else if isPlanStored && hasTable {
			stored.Directions[direction] = plan
			s.tables[direction], _ = samplerow.DecodeTable(message) // After an error it is the empty table.
		}
	}
	// Its epoch is 0, so any other plan has precedence.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.plans = slices.Insert(s.plans, 0, stored)
}

// drawEpochs spools the rows of the sealed epochs up to last. An epoch waits while one of its directions has no plan.
func (s *Sender) drawEpochs(last traffic.Epoch) {
	s.spoolConfirmations()
	s.mutex.Lock()
	undrawn := slices.Clone(s.undrawn)
	s.mutex.Unlock()
	for _, sealed := range undrawn {
		if sealed.Epoch > last || !s.drawEpoch(sealed) {
			continue
		}
		s.mutex.Lock()
		s.undrawn = slices.DeleteFunc(s.undrawn, func(other SealedEpoch) bool { return other == sealed })
		s.mutex.Unlock()
	}
}

func (s *Sender) spoolConfirmations() {
	s.markMutex.Lock()
	defer s.markMutex.Unlock()
	s.mutex.Lock()
	epochs := s.verifiedEpochs
	s.verifiedEpochs = nil
	s.mutex.Unlock()
	for _, epoch := range epochs {
		s.reportSpoolError(s.spool.addRecord(samplerow.FindMinute(epoch), &rowpb.SpoolRecord{VerifiedEpochs: []int64{int64(epoch)}}))
	}
}

func (s *Sender) spoolBlock(sealed SealedEpoch, block *samplerow.Block) {
	record := &rowpb.SpoolRecord{}
	if block.Rows.Len() < minCompressedRowCount {
		record.Block = block.EncodeQuickly()
	} else {
		record.Block = block.Encode()
	}
	if sealed.IsHeld {
		record.UnverifiedEpochs = []int64{int64(sealed.Epoch)}
	}
	s.reportSpoolError(s.spool.addRecord(block.Minute, record))
}

// limitSpooledRows returns the most rows of one direction and epoch with which a day fits in the spool, or 0 if there is no limit.
func (s *Sender) limitSpooledRows() float64 {
	epochBytes, isLimited := s.spool.computeEpochBytes()
	if !isLimited {
		return 0
	}
	directionCount := 0
	for _, memory := range s.config.Memories {
		if memory != nil {
			directionCount++
		}
	}
	return max((float64(epochBytes)/float64(directionCount)-spooledBlockBytes)/spooledRowBytes, minSpooledRowLimit)
}

func (s *Sender) drawEpoch(sealed SealedEpoch) (isDrawn bool) {
	var plans [traffic.DirectionCount]*rowpb.Plan
	var hasOwnLoad [traffic.DirectionCount]bool
	for direction, memory := range s.config.Memories {
		if plans[direction], hasOwnLoad[direction] = s.selectPlan(sealed.Epoch, traffic.Direction(direction)); memory != nil && plans[direction] == nil {
			return false
		}
	}
	spooledRowLimit := s.limitSpooledRows()
	for direction, memory := range s.config.Memories {
		if memory == nil {
			continue
		}
		plan, table := plans[direction], &s.tables[direction]
		if table.ID == 0 {
			// Every customer would have the weight of a small one.
			plan = proto.CloneOf(plan)
			plan.FloorWeight = plan.GetBaseWeight()
		}
		rowLimit := spooledRowLimit
		if !hasOwnLoad[direction] {
			rowLimit = min(cmp.Or(rowLimit, math.Inf(1)), samplerow.LimitUnplannedRows(plan, s.plannedRowCounts[direction]))
		}
		var block *samplerow.Block
		memory.Read(sealed.Epoch, 1, func(epochs []*samples.Epoch) {
			if e := epochs[0]; e != nil && e.Digest == sealed.Digest {
				block = samplerow.Draw(samplerow.Population{
					Epoch: sealed.Epoch, Direction: traffic.Direction(direction), Totals: e.Totals, Unobserved: e.Unobserved,
					Probability: e.Probability, RetainedProbability: e.RetainedProbability, Samples: e.DrawSamples(e.RetainedProbability, s.random.Uint64()),
					CustomerMapDigest: sealed.CustomerMapDigests[direction], Checksum: sealed.Checksum, RowLimit: rowLimit,
				}, plan, table, s.random)
			}
		})
		if block == nil {
			continue
		}
		if s.spoolBlock(sealed, block); hasOwnLoad[direction] && spooledRowLimit == 0 {
			s.plannedRowCounts[direction] = block.Rows.Len()
		}
	}
	return true
}
