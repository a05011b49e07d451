package standing

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// tableEpochCount is the number of epochs whose tables are kept.
const tableEpochCount = 6

// Sums holds the reports for one version of the queries, and counts each once. It is not safe for concurrent use.
type Sums struct {
	// IsOutsideRegion, if set, selects the rises that a region's query ignores. An edge has the queries of
	// its next region early, and keeps those of its previous one while it is cut off.
	IsOutsideRegion func(edge traffic.EdgeID, region string, epoch traffic.Epoch) bool
	// CountSharedCustomers, if set, reports whether the cluster lacks a customer map, as after a recovery, and up to which ID that has the cluster's customers.
	CountSharedCustomers func(digest uint64) (count int, isForeign bool)
	// ForeignMapTime is when the last report under such a map arrived.
	ForeignMapTime time.Time

	version uint32
	// queries and windows are indexed by Query.RuleIndex.
	queries map[int]Query
	windows map[int]*Windows
	// riseTimes has the arrival of each report of risen keys, by its ID.
	riseTimes map[uint64]time.Time
	tables    map[directedEpoch]*epochTables
	// withheld has the withheldCount counts that addRise could not attribute.
	withheld      []rise
	withheldCount int
}

type directedEpoch struct {
	epoch     traffic.Epoch
	direction traffic.Direction
}

type epochTables struct {
	edges roaring.Bitmap
	// edgesByMask partitions edges by the rule_mask of their reports.
	edgesByMask map[uint64]*roaring.Bitmap
	// byRule is indexed by Query.RuleIndex.
	byRule map[int]*edgeTables
}

// NewSums returns empty sums for the queries of the given version.
func NewSums(version uint32, queries []Query) *Sums {
	s := &Sums{
		version:   version,
		queries:   map[int]Query{},
		windows:   map[int]*Windows{},
		riseTimes: map[uint64]time.Time{},
		tables:    map[directedEpoch]*epochTables{},
	}
	for _, query := range queries {
		if s.queries[query.RuleIndex] = query; query.Window > 0 {
			s.windows[query.RuleIndex] = NewWindows(query)
		}
	}
	return s
}

// Add includes a report from edge, unless it is a copy or of another version.
func (s *Sums) Add(edge traffic.EdgeID, report *querypb.StandingReport, now time.Time) {
	switch id := report.GetRiseId(); {
	case report.GetVersion() != s.version:
	case id == 0:
		s.addTables(edge, report, now)
	case s.riseTimes[id].IsZero():
		s.riseTimes[id] = now
		s.addRise(rise{edge, report.GetCustomerMapDigests(), report.GetCounts(), now}, now)
	}
}

// maxWithheldCount limits the counts of Sums.withheld.
const maxWithheldCount = 1 << 16

// rise is counts of one report of risen keys.
type rise struct {
	edge       traffic.EdgeID
	mapDigests []uint64
	counts     []*querypb.StandingCount
	arrivedAt  time.Time
}

// addRise withholds the counts whose customer or region the cluster lacks, and reports whether it has added any other.
func (s *Sums) addRise(r rise, now time.Time) (hasAdded bool) {
	maxID, counts := s.findMaxCustomerID(r.mapDigests, r.arrivedAt), r.counts
	r.counts = nil
	for _, count := range counts {
		switch windows := s.windows[int(count.GetRuleIndex())]; {
		case windows == nil:
		case !windows.query.hasCustomerAbove(count.GetKey(), maxID) && s.isInRegion(r.edge, windows.query.Region, Slot(count.GetSlot())):
			windows.Add(r.edge, count, now)
			hasAdded = true
		case s.withheldCount < maxWithheldCount:
			r.counts = append(r.counts, count)
			s.withheldCount++
		}
	}
	if len(r.counts) > 0 {
		s.withheld = append(s.withheld, r)
	}
	return hasAdded
}

// AddWithheld adds the withheld counts that the cluster can now attribute, as after an operator has repeated a change that
// a recovery had lost. It reports whether there were any, and should be called about once an epoch.
func (s *Sums) AddWithheld(now time.Time) (hasAdded bool) {
	withheld := s.withheld
	s.withheld, s.withheldCount = nil, 0
	for _, r := range withheld {
		if now.Sub(r.arrivedAt) < riseRetention && s.addRise(r, now) {
			hasAdded = true
		}
	}
	return hasAdded
}

// findMaxCustomerID returns the highest customer ID, of a report with mapDigests, that names the same customer in the cluster's map.
func (s *Sums) findMaxCustomerID(mapDigests []uint64, arrivedAt time.Time) uint64 {
	maxID := uint64(math.MaxUint64)
	for _, digest := range mapDigests {
		if s.CountSharedCustomers == nil {
			break
		} else if count, isForeign := s.CountSharedCustomers(digest); isForeign {
			if maxID = min(maxID, uint64(count)); arrivedAt.After(s.ForeignMapTime) {
				s.ForeignMapTime = arrivedAt
			}
		}
	}
	return maxID
}

// hasCustomerAbove reports whether the filter of q, or key, has a customer ID above maxID.
func (q *Query) hasCustomerAbove(key []byte, maxID uint64) bool {
	if maxID == math.MaxUint64 {
		return false
	}
	tuple, _ := decodeKey(q.Dimension, key) // Windows.Add ignores an invalid key.
	for index, field := range q.Dimension.Fields() {
		if field.ID == traffic.Customer && tuple[index].Low > maxID {
			return true
		}
	}
	return slices.ContainsFunc(q.Filter, func(condition traffic.Condition) bool {
		return condition.Field.ID == traffic.Customer && condition.Values.Last.Low > maxID
	})
}

// listCustomerRules returns the bit of each rule that reads customers.
func (s *Sums) listCustomerRules() (mask uint64) {
	for ruleIndex, query := range s.queries {
		if query.Filter.ListFields(query.Dimension).Contains(traffic.Customer) {
			mask |= 1 << ruleIndex
		}
	}
	return mask
}

func (s *Sums) isInRegion(edge traffic.EdgeID, region string, slot Slot) bool {
	return region == "" || s.IsOutsideRegion == nil || !s.IsOutsideRegion(edge, region, traffic.EpochAt(slot.Start()))
}

func (s *Sums) addTables(edge traffic.EdgeID, report *querypb.StandingReport, now time.Time) {
	key := directedEpoch{traffic.Epoch(report.GetEpoch()), traffic.Direction(report.GetDirection())}
	if s.tables[key] == nil {
		s.tables[key] = &epochTables{edgesByMask: map[uint64]*roaring.Bitmap{}, byRule: map[int]*edgeTables{}}
	}
	if tables := s.tables[key]; tables.edges.CheckedAdd(uint32(edge)) {
		mask := report.GetRuleMask()
		if s.findMaxCustomerID(report.GetCustomerMapDigests(), now) < math.MaxUint64 {
			mask &^= s.listCustomerRules()
		}
		if tables.edgesByMask[mask] == nil {
			tables.edgesByMask[mask] = roaring.New()
		}
		tables.edgesByMask[mask].Add(uint32(edge))
		for _, count := range report.GetCounts() {
			ruleIndex := int(count.GetRuleIndex())
			if query := s.queries[ruleIndex]; query.TableQuantum > 0 {
				if tables.byRule[ruleIndex] == nil {
					tables.byRule[ruleIndex] = newEdgeTables()
				}
				tables.byRule[ruleIndex].addCount(edge, query.Dimension, count)
			}
		}
	}
}

// TakeExceedances returns the results of Windows.TakeExceedances by Query.RuleIndex.
func (s *Sums) TakeExceedances(now time.Time) map[int][]Exceedance {
	byRule := map[int][]Exceedance{}
	for ruleIndex, windows := range s.windows {
		if exceedances := windows.TakeExceedances(now); len(exceedances) > 0 {
			byRule[ruleIndex] = exceedances
		}
	}
	return byRule
}

// RaiseLimit is Windows.RaiseLimit for a rule.
func (s *Sums) RaiseLimit(ruleIndex int, exceedance Exceedance, factor float64) bool {
	return s.windows[ruleIndex] != nil && s.windows[ruleIndex].RaiseLimit(exceedance, factor)
}

// IsInterrupted is Windows.IsInterrupted for a rule. It reports false if the rule has no windows.
func (s *Sums) IsInterrupted(ruleIndex int, tuple traffic.Tuple, epoch traffic.Epoch, epochCount float64) bool {
	return s.windows[ruleIndex] != nil && s.windows[ruleIndex].IsInterrupted(tuple, epoch, epochCount)
}

// DropExpired frees what is no longer needed. It should be called about once an epoch.
func (s *Sums) DropExpired(now time.Time) {
	for _, windows := range s.windows {
		windows.DropExpired(now)
	}
	// A report can stay in an edge's Log, and then in a coordinator's.
	maps.DeleteFunc(s.riseTimes, func(_ uint64, arrival time.Time) bool { return now.Sub(arrival) > 2*riseRetention })
	maps.DeleteFunc(s.tables, func(key directedEpoch, _ *epochTables) bool {
		age := traffic.EpochAt(now) - key.epoch
		return max(age, -age) > tableEpochCount
	})
}

// SumTables returns the sum of the tables of edges for a rule and epoch, or nil if one of them has not arrived.
func (s *Sums) SumTables(ruleIndex int, epoch traffic.Epoch, edges *roaring.Bitmap) *Table {
	query := s.queries[ruleIndex]
	tables := s.tables[directedEpoch{epoch, query.Direction}]
	if tables == nil {
		tables = new(epochTables)
	}
	// An edge that has changed its region can have reported the tables of the other one.
	var arrivedCount uint64
	for mask, senders := range tables.edgesByMask {
		if mask&(1<<ruleIndex) != 0 {
			arrivedCount += edges.AndCardinality(senders)
		}
	}
	if query.TableQuantum == 0 || arrivedCount < edges.GetCardinality() {
		return nil
	}
	return cmp.Or(tables.byRule[ruleIndex], new(edgeTables)).sum(edges, query.TableQuantum)
}
