package signature

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file measures a rule on all the traffic that it would drop. The search sees only the alert's key, filters and edges,
// and a filter rule has none of those. See journal/route-verification.md.

const (
	// minFloodedShare of the current traffic keeps a term flooded. It is well over what the term has of the normal traffic.
	minFloodedShare = 5 * maxCollateralShare
	// ipv6ExtraBytes is the length of an IPv6 header less that of an IPv4 header.
	ipv6ExtraBytes = 20
)

// Class is packets that a rule must spare: all those of one destination, or its handshakes.
type Class struct {
	Filter traffic.Filter
	// TermFilters has, in a class of all packets, a part of Filter for each term, with all the packets that the term matches.
	TermFilters []traffic.Filter
	handshake   handshake
}

// handshake is one set of TCP flags with SYN that a rule matches. It is zero in the class of all packets.
type handshake struct {
	flags traffic.ValueRange
	// hasOptions is set if the rule matches such segments with several options, which nearly all clients and servers send.
	hasOptions bool
}

// IsHandshake reports whether c has only segments with SYN.
func (c Class) IsHandshake() bool { return c.handshake != handshake{} }

// Observation is the samples of a Class on every edge.
type Observation struct {
	Class
	// Earlier is from Signature.BaselineEpoch, and Recent has the later samples of the edges that lack it.
	// Other is from another baseline, and only needed for handshakes.
	Earlier, Recent, Other Traffic
	// Matches has Earlier under each of TermFilters. Those few packets are hardly thinned, however many rules share a draw.
	Matches []Traffic
	// IsCoarse is set if the sample rows of a missing edge can hide more matches than the samples of the others.
	IsCoarse bool
}

// parseTerms returns the conditions of the printed terms.
func (s *Signature) parseTerms() (terms []*term) {
	for _, exported := range s.Terms {
		parsed := &term{}
		for field, keys := range exported.Match {
			for _, key := range keys {
				if values, err := field.Fields()[0].Parse(key, nil); err == nil && field != traffic.PacketLength {
					parsed.conjunction[field] = append(parsed.conjunction[field], values)
				}
			}
		}
		for _, lengths := range exported.IPLengths {
			parsed.conjunction[traffic.PacketLength] = append(parsed.conjunction[traffic.PacketLength], traffic.NewValueRange(lengths[0]+1, lengths[1]+1))
		}
		terms = append(terms, parsed)
	}
	return terms
}

// ListClasses returns what Verify needs to observe. The verdict must be Attack, whose terms all have the same destinations.
func (s *Signature) ListClasses() (classes []Class) {
	terms := s.parseTerms()
	addClasses := func(filter traffic.Filter, maxBareBytes uint64) {
		first := len(classes)
		classes = append(classes, Class{Filter: filter})
		for _, t := range terms {
			classes[first].TermFilters = append(classes[first].TermFilters, slices.Concat(filter, t.encloseConditions()))
			lengths := t.conjunction[traffic.PacketLength]
			hasOptions := lengths == nil || slices.ContainsFunc(lengths, func(r traffic.ValueRange) bool { return r.Last.Low-1 > maxBareBytes })
			for _, flags := range t.conjunction[traffic.TCPFlags] {
				key := handshake{flags, hasOptions}
				if (flags.First.Low-1)&traffic.FlagSYN != 0 && !slices.ContainsFunc(classes[first:], func(c Class) bool { return c.handshake == key }) {
					classes = append(classes, Class{Filter: append(slices.Clip(filter), traffic.Condition{Field: traffic.TCPFlags.Fields()[0], Values: flags}), handshake: key})
				}
			}
		}
	}
	for _, addresses := range terms[0].conjunction[traffic.DstAddr] {
		maxBareBytes := uint64(traffic.MinIPBytes)
		if addresses.First.IsIPv6 {
			maxBareBytes += ipv6ExtraBytes
		}
		addClasses(traffic.Filter{{Field: traffic.DstAddr.Fields()[0], Values: addresses}}, maxBareBytes)
	}
	if classes == nil {
		addClasses(nil, traffic.MinIPBytes)
	}
	return classes
}

// encloseConditions returns a filter on the transport header that every packet meets which t matches.
func (t *term) encloseConditions() (filter traffic.Filter) {
	for _, field := range []traffic.Dimension{traffic.Protocol, traffic.SrcPort, traffic.DstPort, traffic.TCPFlags} {
		if ranges := t.conjunction[field]; ranges != nil {
			filter = append(filter, traffic.Condition{Field: field.Fields()[0], Values: traffic.EncloseRanges(ranges)})
		}
	}
	return filter
}

// tally is some packets, and those of them that a rule matches.
type tally struct {
	hits, total interval.Estimate
	// maxWeight is that of the samples of total, and maxHitWeight of those of hits.
	maxWeight, maxHitWeight float64
}

// tallies is indexed by any property of the packets.
type tallies[K comparable] map[K]tally

// addObservation counts sample rows and Recent only where they match. They are from another time than the
// baseline, when a flood of another vector may have made any service a small share.
func (t tallies[K]) addObservation(o Observation, terms []*term, readKey func(*draw.Sample) K) {
	var maxHitWeight float64
	for _, matches := range o.Matches {
		maxHitWeight = max(maxHitWeight, matches.MaxWeight)
	}
	addSample := func(sample *draw.Sample, isInTotal, isHit bool, hitWeight float64) {
		key := readKey(sample)
		sum := t[key]
		if sum.maxWeight, sum.maxHitWeight = max(sum.maxWeight, o.Earlier.MaxWeight, hitWeight), max(sum.maxHitWeight, maxHitWeight, hitWeight); isInTotal {
			sum.total = sum.total.Add(sample.Estimate(traffic.Packets))
		}
		if isHit {
			sum.hits = sum.hits.Add(sample.Estimate(traffic.Packets))
		}
		t[key] = sum
	}
	findTerm := func(sample *draw.Sample) int {
		return slices.IndexFunc(terms, func(t *term) bool { return t.matches(point{Sample: sample, isEarlier: true}, 0) })
	}
	for index := range o.Earlier.Samples {
		// A sample that lacks a field may match although a filter on that field rejects it.
		if sample := &o.Earlier.Samples[index]; o.Matches == nil || sample.Unobserved != 0 {
			isHit := findTerm(sample) >= 0
			addSample(sample, isHit || !sample.IsRow(), isHit, o.Earlier.MaxWeight)
		} else {
			addSample(sample, !sample.IsRow(), false, 0)
		}
	}
	for index := range o.Recent.Samples {
		isHit := findTerm(&o.Recent.Samples[index]) >= 0
		addSample(&o.Recent.Samples[index], isHit, isHit, o.Recent.MaxWeight)
	}
	for termIndex, matches := range o.Matches {
		for index := range matches.Samples {
			if sample := &matches.Samples[index]; sample.Unobserved == 0 && findTerm(sample) == termIndex {
				addSample(sample, sample.IsRow(), true, 0)
			}
		}
	}
}

// boundShare returns the matched share under key. Its bounds allow for a test of every key.
func (t tallies[K]) boundShare(key K) Share {
	sum := t[key]
	c := comparison{tailProbability: interval.TailProbability / float64(max(len(t), 1))}
	reference := interval.Count{Estimate: sum.total, Scope: interval.Scope{Weight: sum.maxWeight}}
	return c.boundCollateral(sum.hits, 1, Baseline{Traffic: Traffic{MaxWeight: sum.maxHitWeight}, Reference: reference})
}

// Verify changes the verdict from Attack to Unproved unless observations, one for each of ListClasses, show that the rule is harmless.
// Otherwise it sets each Term.FloodedUntil to end. harmfulVectors are from ListHarmfulVectors of earlier rules on the same baselines.
// A rule with one of them must pass by its upper bound, since one of many repeated estimates would pass by chance.
func (s *Signature) Verify(observations []Observation, end time.Time, harmfulVectors []string) {
	needsBound := slices.ContainsFunc(s.Terms, func(t Term) bool { return slices.Contains(harmfulVectors, t.Vector) })
	if objection, isHarmful := findObjection(s.parseTerms(), observations, needsBound); objection != "" {
		s.Verdict, s.objection, s.isHarmful = Unproved, objection, isHarmful
		s.Summary = s.buildSummary()
		return
	}
	for index := range s.Terms {
		s.Terms[index].FloodedUntil = end
	}
}

// ListHarmfulVectors returns the vectors of a rule that Verify has found to match too many earlier packets, or nil.
func (s *Signature) ListHarmfulVectors() (vectors []string) {
	for _, t := range s.Terms {
		if s.isHarmful {
			vectors = append(vectors, t.Vector)
		}
	}
	return vectors
}

// SkipVerification changes the verdict from Attack to Unproved, for lack of the samples of some edges. reason completes a sentence.
func (s *Signature) SkipVerification(reason string) {
	s.Verdict, s.Partial, s.objection = Unproved, true, reason
	s.Summary = s.buildSummary()
}

// findObjection returns "" if terms spare the packets and the new connections of each destination and customer. isHarmful is set if
// they do not spare the packets. needsBound is as in Verify.
func findObjection(terms []*term, observations []Observation, needsBound bool) (objection string, isHarmful bool) {
	// A small service is too few of a whole fleet's samples to show.
	if slices.ContainsFunc(terms, func(t *term) bool {
		return t.conjunction[traffic.DstAddr] == nil && t.conjunction[traffic.SrcPrefix] == nil
	}) {
		return "it names no address, so it applies to every service of the fleet", false
	}
	type tenant struct {
		classIndex int
		customer   traffic.Value
	}
	packets, tenants, earlierHandshakes, otherHandshakes := tallies[handshake]{}, tallies[tenant]{}, tallies[handshake]{}, tallies[handshake]{}
	for index, o := range observations {
		readHandshake := func(*draw.Sample) handshake { return o.handshake }
		if o.IsHandshake() {
			earlierHandshakes.addObservation(o, terms, readHandshake)
			otherHandshakes.addObservation(Observation{Earlier: o.Other}, terms, readHandshake)
			continue
		}
		packets.addObservation(o, terms, readHandshake)
		tenants.addObservation(o, terms, func(sample *draw.Sample) tenant { return tenant{index, sample.Value(traffic.Customer)} })
	}
	if share := packets.boundShare(handshake{}); !isHarmless(share) || needsBound && share.Upper >= maxCollateralShare {
		return fmt.Sprintf("on all edges, it matches %s of the earlier packets of its destinations", share), true
	}
	for key := range tenants {
		if tenants.boundShare(key).Lower >= maxCollateralShare {
			return fmt.Sprintf("it matches over %g%% of the earlier packets of one of its destinations or customers", 100*maxCollateralShare), true
		}
	}
	const coarseObjection = "the last sample rows of the missing edges are too few to prove that they carry no service that it matches"
	for _, o := range observations {
		_, hasEarlier := earlierHandshakes[o.handshake]
		_, hasOther := otherHandshakes[o.handshake]
		switch share := earlierHandshakes.boundShare(o.handshake); {
		// Scanners send segments without options too, and an earlier part of the attack can be in one baseline.
		case share.Lower >= maxCollateralShare && (o.handshake.hasOptions || !hasOther || otherHandshakes.boundShare(o.handshake).Lower >= maxCollateralShare):
			return fmt.Sprintf("it matches %s of the earlier new connections of its destinations", share), false
		case o.IsCoarse && !o.IsHandshake() && (len(packets) == 0 || packets.boundShare(handshake{}).Upper >= maxCollateralShare),
			o.IsCoarse && o.IsHandshake() && (!hasEarlier || share.Upper >= maxCollateralShare):
			return coarseObjection, false
		case o.handshake.hasOptions && (!hasEarlier || share.Upper >= maxCollateralShare):
			return "real handshakes can have these lengths, and its destinations had too few new connections to prove that theirs differ", false
		}
	}
	return "", false
}

// Renew returns a copy of s, a rule that has passed Verify, whose terms that still match a flood in current are flooded until its end. It returns
// nil if none does. missesFlood is set if successor, the signature of current, is an Attack that matches a flood which s misses.
func (s *Signature) Renew(current Traffic, measure traffic.Measure, successor *Signature) (_ *Signature, missesFlood bool) {
	isFlooded := func(isSelected func(point) bool) bool {
		var selected, total float64
		for index := range current.Samples {
			p := point{Sample: &current.Samples[index]}
			if total += p.Estimate(measure).Value; isSelected(p) {
				selected += p.Estimate(measure).Value
			}
		}
		return computeShare(selected, total) >= minFloodedShare
	}
	terms, newTerms := s.parseTerms(), successor.parseTerms()
	missesFlood = successor.Verdict == Attack && isFlooded(func(p point) bool { return matchesAny(newTerms, p) && !matchesAny(terms, p) })
	renewed, hasFlood := *s, false
	renewed.Terms = slices.Clone(s.Terms)
	for index, t := range terms {
		if !s.Terms[index].FloodedUntil.IsZero() && isFlooded(func(p point) bool { return t.matches(p, 0) }) {
			renewed.Terms[index].FloodedUntil, hasFlood = current.Start.Add(current.Duration), true
		}
	}
	if !hasFlood {
		return nil, missesFlood
	}
	return &renewed, missesFlood
}
