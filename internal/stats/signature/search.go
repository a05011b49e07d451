package signature

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file chooses the terms. The score of a term is its share of the rise, less
// collateralPrice times its share of the earlier traffic, less a penalty for its length.

const (
	// At this price, reaching either limit of a rule costs the same.
	collateralPrice = (1 - minRiseShare) / maxCollateralShare
	// A condition or a further value must gain minGain, and more than penaltySampleCount samples do by chance.
	minGain, penaltySampleCount = 0.002, 3
	// The rise of a term must be this many standard deviations, since it is the best of a great many.
	minDeviationCount = 5
	maxTermCount      = 6
	maxRangeCount     = 3
	// maxValueCount limits a list of single values. Sources are listed only that way, so no crowd has a signature by its addresses.
	maxValueCount = 8
	// minClientPortGain is what an unprivileged port of one source must gain, since a single new connection gains a few percent.
	minClientPortGain = 0.5 / maxValueCount
	firstClientPort   = 1024
)

// searchedFields begins with the fields that are preferred among equally good ones.
var searchedFields = []traffic.Dimension{traffic.SrcPort, traffic.TCPFlags, traffic.DstPort, traffic.PacketLength, traffic.SrcPrefix}

// conjunction has the permitted values of each field, by ID. nil permits all. Its lengths are those of point.Value.
type conjunction [traffic.PacketLength + 1][]traffic.ValueRange

// matches skips ignoredField, and the fields that p lacks. Of those, only Input.Filter has conditions, which the edge has applied.
// An earlier packet of unknown IP length may have any.
func (c *conjunction) matches(p point, ignoredField traffic.Dimension) bool {
	for _, field := range matchFields {
		if c[field] == nil || field == ignoredField || p.Unobserved.Contains(field) || field == traffic.PacketLength && p.isEarlier && p.IPLength == 0 {
			continue
		}
		if value := p.Value(field); !slices.ContainsFunc(c[field], func(values traffic.ValueRange) bool { return values.Contains(value) }) {
			return false
		}
	}
	return true
}

// term is a Term during the search.
type term struct {
	conjunction
	vector string
	// isAbnormal is set if no service has such packets in bulk: a known vector, other than unamplified replies.
	isAbnormal bool
	// mayBeService is set if a service can have only such packets, and the baseline has none on its ports from which it could differ.
	mayBeService bool
	// looksGenerated is set with mayBeService if its packets have one length or random ports, as those of few services do.
	looksGenerated bool
	// absentPorts are its few destination ports, if the baseline has no service on them.
	absentPorts []traffic.ValueRange
	// points are the searchPoints that it matches, and no earlier term does.
	points []point
}

func (t *term) getProtocol() uint64 { return t.conjunction[traffic.Protocol][0].First.Low - 1 }

func (t *term) hasFewSources() bool {
	sources := t.conjunction[traffic.SrcPrefix]
	return sources != nil && sources[0].First == sources[0].Last
}

func sumGains(points []point) (sum float64) {
	for _, p := range points {
		sum += p.gain
	}
	return sum
}

// countDeviations returns the rise of points over its standard deviation.
func countDeviations(points []point) float64 {
	variance := 0.0
	for _, p := range points {
		variance += p.gain * p.gain
	}
	return sumGains(points) / math.Sqrt(variance)
}

func listValue(value uint64) []traffic.ValueRange {
	return []traffic.ValueRange{traffic.NewValueRange(value, value)}
}

// searchTerms returns the terms that have the name of a vector. Each protocol, and its later fragments,
// is searched apart. After each term, the search repeats on the samples that are left.
func (c *comparison) searchTerms() (terms []*term) {
	classes := map[uint64][]point{}
	for _, p := range c.searchPoints {
		protocol := p.Value(traffic.Protocol).Low
		class := 2 * protocol
		if traffic.HasPorts(uint8(protocol-1)) && !c.unobserved.Contains(traffic.DstPort) && p.Value(traffic.DstPort).Low == traffic.None {
			class++
		}
		if protocol != traffic.None {
			classes[class] = append(classes[class], p)
		}
	}
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		var base conjunction
		for _, condition := range c.Filter {
			base[condition.Field.ID] = []traffic.ValueRange{condition.Values}
		}
		if base[traffic.PacketLength] != nil {
			base[traffic.PacketLength] = c.findLengthRange(func(p point) bool { return p.IPLength != 0 }, point.Value)
		}
		if base[traffic.Protocol] = listValue(class / 2); class%2 == 1 {
			base[traffic.DstPort] = listValue(traffic.None)
		}
		s := newSearch(classes[class], c.unobserved)
		for range maxTermCount {
			classGain := sumGains(s.points)
			found := s.extractTerm(base)
			if found == nil {
				break
			}
			if c.describeTerm(found, &base, classGain); found.vector != "" {
				terms = append(terms, found)
			}
		}
	}
	slices.SortStableFunc(terms, func(a, b *term) int { return cmp.Compare(sumGains(b.points), sumGains(a.points)) })
	return terms[:min(len(terms), maxTermCount)]
}

// search holds the samples of one class that no term has matched yet.
type search struct {
	points []point
	// sorted has points by ascending value, for each of searchedFields that is observed.
	sorted map[traffic.Dimension][]point
	// conditionPenalty is for a condition or a further range, and valuePenalty for a term or a further single value.
	conditionPenalty, valuePenalty float64
	price                          float64
}

func newSearch(points []point, unobserved traffic.FieldSet) *search {
	s := &search{points: points, sorted: map[traffic.Dimension][]point{}}
	for _, field := range searchedFields {
		if !unobserved.Contains(field) {
			s.sorted[field] = slices.Clone(points)
			slices.SortFunc(s.sorted[field], func(a, b point) int { return cmp.Compare(a.Value(field).Low, b.Value(field).Low) })
		}
	}
	return s
}

func (s *search) scorePoint(p point) float64 { return p.gain - s.price*p.cost }

func (s *search) setPrice(price float64) {
	s.price = price
	computePenalty := func(isEarlier bool) float64 {
		var sum, count float64
		for _, p := range s.points {
			if p.isEarlier == isEarlier {
				sum, count = sum+s.scorePoint(p), count+1
			}
		}
		return minGain + penaltySampleCount*max(sum, -sum)/max(count, 1)
	}
	// A service with a few earlier samples would otherwise get no condition at all.
	s.conditionPenalty, s.valuePenalty = min(computePenalty(true), 1-minRiseShare), computePenalty(false)
}

// findTerm returns the best term within base that has further conditions only on fields, and its score.
// It replaces one condition at a time. It begins at a tenth of the price, at which a condition pays that needs a second one.
func (s *search) findTerm(base conjunction, fields []traffic.Dimension) (found *term, score float64) {
	found = &term{conjunction: base}
	for _, price := range [...]float64{collateralPrice / 10, collateralPrice} {
		if s.setPrice(price); price < collateralPrice && base[traffic.SrcPort] == nil {
			base[traffic.SrcPort] = s.chooseReflectors(&base)
			found.conjunction = base
		}
		for range 2 * len(searchedFields) {
			if !s.improveTerm(&found.conjunction, &base, fields) {
				break
			}
		}
	}
	for _, p := range s.points {
		if found.matches(p, 0) {
			found.points, score = append(found.points, p), score+s.scorePoint(p)
		}
	}
	return found, score
}

// extractTerm returns the best term within base and removes its samples, or returns nil if none is worth its penalty.
func (s *search) extractTerm(base conjunction) *term {
	found, score := s.findTerm(base, searchedFields)
	if found.conjunction[traffic.PacketLength] != nil && found.mayBeMerged() && !found.isBulkTransfer() {
		fields := slices.DeleteFunc(slices.Clone(searchedFields), func(field traffic.Dimension) bool { return field == traffic.PacketLength })
		if other, otherScore := s.findTerm(base, fields); other.hasFewSources() && otherScore >= score-s.valuePenalty {
			found, score = other, otherScore
		}
	}
	if score <= s.valuePenalty || countDeviations(found.points) < minDeviationCount {
		return nil
	}
	isMatch := func(p point) bool { return found.matches(p, 0) }
	s.points = slices.DeleteFunc(s.points, isMatch)
	for field, points := range s.sorted {
		s.sorted[field] = slices.DeleteFunc(points, isMatch)
	}
	return found
}

// chooseReflectors returns the ports of reflectors if they have most of the rise. The term must keep
// them, since a range of lengths would gain more by also taking in the service's new connections.
func (s *search) chooseReflectors(base *conjunction) []traffic.ValueRange {
	bins := slices.DeleteFunc(s.buildHistogram(traffic.SrcPort, base), func(b bin) bool { return reflectors[b.value-1] == "" })
	score := 0.0
	for _, b := range bins {
		score += max(b.score, 0)
	}
	if score < sumGains(s.points)/2 {
		return nil
	}
	return chooseValues(bins, s.valuePenalty)
}

// isSingleConnection reports whether b is an unprivileged source port with a small rise, half of which is from one source.
func (s *search) isSingleConnection(b bin) bool {
	if b.value <= firstClientPort || reflectors[b.value-1] != "" || b.score >= minClientPortGain || b.score <= s.valuePenalty {
		return false
	}
	findIndex := func(value uint64) int {
		index, _ := slices.BinarySearchFunc(s.sorted[traffic.SrcPort], value, func(p point, v uint64) int { return cmp.Compare(p.Value(traffic.SrcPort).Low, v) })
		return index
	}
	gains := sumGainsByValue(s.sorted[traffic.SrcPort][findIndex(b.value):findIndex(b.value+1)], traffic.SrcPrefix)
	return slices.Max(slices.Collect(maps.Values(gains))) >= b.score/2
}

// improveTerm adds, replaces or removes the condition that gains the most, and reports whether any does.
func (s *search) improveTerm(current, base *conjunction, fields []traffic.Dimension) bool {
	var bestField traffic.Dimension
	var bestValues []traffic.ValueRange
	bestGain := 0.0
	for _, field := range fields {
		bins := s.buildHistogram(field, current)
		hasRanges := field == traffic.DstPort || field == traffic.PacketLength
		choose, penalty := chooseValues, s.valuePenalty
		if hasRanges {
			choose, penalty = chooseRanges, max(s.conditionPenalty, s.valuePenalty)
		}
		scoreCondition := func(values []traffic.ValueRange) (score float64) {
			if !slices.Equal(values, base[field]) {
				score = -s.conditionPenalty - penalty*float64(len(values)-1)
			}
			for _, b := range bins {
				if values == nil || slices.ContainsFunc(values, func(r traffic.ValueRange) bool { return r.First.Low <= b.value && b.value <= r.Last.Low }) {
					score += b.score
				}
			}
			return score
		}
		currentScore := scoreCondition(current[field])
		eligible := slices.DeleteFunc(slices.Clone(bins), func(b bin) bool { return field == traffic.SrcPort && s.isSingleConnection(b) })
		candidates := [][]traffic.ValueRange{base[field], choose(eligible, penalty)}
		if field == traffic.SrcPort && base[field] == nil {
			candidates = append(candidates, chooseClientPorts(bins, penalty))
		}
		for index, values := range candidates {
			if gain := scoreCondition(values) - currentScore; gain > bestGain+minGain/2 && (index == 0 || values != nil) {
				bestField, bestValues, bestGain = field, values, gain
			}
		}
	}
	if bestGain > 0 {
		current[bestField] = bestValues
	}
	return bestGain > 0
}

// bin is the score of one value.
type bin struct {
	value uint64
	score float64
}

// buildHistogram returns the ascending values of field among the samples that meet the other conditions of current.
func (s *search) buildHistogram(field traffic.Dimension, current *conjunction) (bins []bin) {
	for _, p := range s.sorted[field] {
		if !current.matches(p, field) {
			continue
		}
		if value := p.Value(field).Low; len(bins) == 0 || bins[len(bins)-1].value != value {
			bins = append(bins, bin{value: value})
		}
		bins[len(bins)-1].score += s.scorePoint(p)
	}
	return bins
}

// chooseValues returns the best single values whose scores exceed penalty. It modifies bins.
func chooseValues(bins []bin, penalty float64) (values []traffic.ValueRange) {
	bins = slices.DeleteFunc(bins, func(b bin) bool { return b.score <= penalty || b.value == traffic.None })
	slices.SortStableFunc(bins, func(a, b bin) int { return cmp.Compare(b.score, a.score) })
	for _, b := range bins[:min(len(bins), maxValueCount)] {
		values = append(values, listValue(b.value)...)
	}
	return values
}

// chooseRanges returns the ranges with the highest sum of scores, less penalty for each. It raises penalty until they are few.
func chooseRanges(bins []bin, penalty float64) []traffic.ValueRange {
	bins = slices.DeleteFunc(bins, func(b bin) bool { return b.value == traffic.None })
	// closed is the best choice among the bins so far. open is the best whose last range, from first, includes the last bin.
	var closed, open []traffic.ValueRange
	var first uint64
	closedScore, openScore := 0.0, -penalty
	for _, b := range bins {
		if closedScore-penalty >= openScore {
			open, openScore, first = slices.Clip(closed), closedScore-penalty, b.value
		}
		if openScore += b.score; openScore > closedScore {
			closed, closedScore = append(open, traffic.NewValueRange(first, b.value)), openScore //nolint:gocritic // open has no spare capacity.
		}
	}
	if len(closed) > maxRangeCount {
		return chooseRanges(bins, 2*penalty)
	}
	return closed
}

// chooseClientPorts is chooseRanges with all unprivileged ports as one value. It can exclude the replies
// of name servers, but cannot tell new connections from old ones by their ephemeral ports.
func chooseClientPorts(bins []bin, penalty float64) []traffic.ValueRange {
	unprivileged := bin{value: uint64(traffic.EncodePort(firstClientPort))}
	var merged []bin
	for _, b := range bins {
		if b.value < unprivileged.value {
			merged = append(merged, b)
		} else {
			unprivileged.score += b.score
		}
	}
	ranges := chooseRanges(append(merged, unprivileged), penalty)
	if last := len(ranges) - 1; last >= 0 && ranges[last].Last.Low == unprivileged.value {
		ranges[last].Last.Low = traffic.MaxPortValue
	}
	return ranges
}
