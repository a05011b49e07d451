package signature_test

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/lab/attack"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var seedCount = flag.Uint64("seeds", 2, "the number of seeds for each shape and size")

const (
	edgeCount, floodedEdgeCount = 12, 3
	normalRate                  = 100_000
)

// trial is a fleet whose traffic rises by ratio times the normal rate.
type trial struct {
	normal, added attack.Generator
	ratio         float64
	seed          uint64
	// sampleCount, unless 0, replaces the 4,000 samples of each period.
	sampleCount int
	refuse      func(traffic.EdgeID) traffic.Reason
}

// findSignature has the verdict Attack for any rule, so that a test which expects none also refuses an unproved one.
func (r trial) findSignature(t testing.TB) signature.Signature {
	found := signature.Find(r.buildInput(t), rand.New(rand.NewPCG(r.seed, 1)))
	return *found.AcceptUnproved()
}

func (r trial) buildInput(t testing.TB) signature.Input {
	fleet, err := attack.NewFleet(edgeCount, r.seed)
	testkit.RequireNoError(t, err)
	fleet.Refuse = r.refuse
	const probability = 0.008
	normal := attack.Load{Generate: r.normal, Rate: normalRate, EdgeCount: edgeCount}
	fleet.RecordEpoch(1, probability, normal)
	fleet.RecordEpoch(3, probability/(1+r.ratio), normal, attack.Load{Generate: r.added, Rate: r.ratio * normalRate, EdgeCount: floodedEdgeCount})
	query := draw.Query{
		{Period: draw.NewEpochPeriod(traffic.Ingress, 3), SampleCount: cmp.Or(r.sampleCount, 4000)},
		{Period: draw.NewEpochPeriod(traffic.Ingress, 1), SampleCount: cmp.Or(r.sampleCount, 4000), IsBaseline: true},
	}
	results := fleet.Draw(query).Results
	newTraffic := func(index int) signature.Traffic {
		results[index].CalibrateWeights()
		return signature.Traffic{Period: query[index].Period, Samples: results[index].Samples, MaxWeight: results[index].MaxWeight}
	}
	input := signature.Input{
		Measure: traffic.Packets, Current: newTraffic(0),
		Baselines: []signature.Baseline{{Traffic: newTraffic(1), Reference: interval.Count{Estimate: results[1].Total.Packets}}},
	}
	for _, prefix := range []netip.Prefix{attack.ServicePrefix, attack.ServiceIPv6Prefix} {
		values, err := traffic.DstAddr.Fields()[0].Parse(prefix.String(), nil)
		testkit.RequireNoError(t, err)
		input.Destinations = append(input.Destinations, values)
	}
	return input
}

// measureMatchedShare applies the text of the terms to new packets, as a query's filters would.
func measureMatchedShare(t testing.TB, terms []signature.Term, samples []traffic.Sample) float64 {
	isMatched := make([]bool, len(samples))
	for _, term := range terms {
		var conditions []traffic.Filter
		for field, keys := range term.Match {
			var alternatives traffic.Filter
			for _, key := range keys {
				filter, err := traffic.ParseFilter(map[traffic.Dimension]string{field: key}, nil)
				testkit.RequireNoError(t, err)
				alternatives = append(alternatives, filter...)
			}
			conditions = append(conditions, alternatives)
		}
		for index := range samples {
			isMet := func(c traffic.Condition) bool { return traffic.Filter{c}.Matches(&samples[index]) }
			isMatched[index] = isMatched[index] || !slices.ContainsFunc(conditions, func(f traffic.Filter) bool { return !slices.ContainsFunc(f, isMet) })
		}
	}
	return float64(len(slices.DeleteFunc(isMatched, func(b bool) bool { return !b }))) / float64(len(samples))
}

func generateSamples(generate attack.Generator) []traffic.Sample {
	random := rand.New(rand.NewPCG(99, 99))
	samples := make([]traffic.Sample, 30_000)
	for index := range samples {
		samples[index] = generate(random).ParseSample()
	}
	return samples
}

// With -v -seeds 100, it prints the counts that journal/alert-evidence.md reports.
func TestVerdictsAndBoundsMatchTrueShares(t *testing.T) {
	normalSamples := generateSamples(attack.Normal)
	for _, shape := range attack.Shapes {
		t.Run(shape.Name, func(t *testing.T) {
			t.Parallel()
			addedSamples := generateSamples(shape.Generate)
			for _, ratio := range []float64{1, 20} {
				var ruleCount, badRuleCount, wrongCount, missCount uint64
				var found signature.Signature
				for seed := range *seedCount {
					found = trial{normal: attack.Normal, added: shape.Generate, ratio: ratio, seed: seed}.findSignature(t)
					riseShare, collateral := measureMatchedShare(t, found.Terms, addedSamples), measureMatchedShare(t, found.Terms, normalSamples)
					hasRule := found.Verdict == signature.Attack
					if hasRule {
						if ruleCount++; riseShare < 0.95 || collateral >= 0.01 {
							badRuleCount++
						}
					}
					if vector := append(found.ListVectors(), "")[0]; hasRule != shape.HasRule || vector != shape.Vector {
						wrongCount++
						t.Logf("seed %d: %s", seed, found.Summary)
					}
					if len(found.Terms) > 0 && (riseShare < found.RiseShare.Lower || riseShare > found.RiseShare.Upper ||
						collateral < found.CollateralShare.Lower || collateral > found.CollateralShare.Upper) {
						missCount++
					}
				}
				t.Logf("ratio %g: %d rules, %d past a limit, %d unexpected verdicts, %d missed bounds; %s", ratio, ruleCount, badRuleCount, wrongCount, missCount, found.Summary)
				if max(badRuleCount, wrongCount, missCount) > *seedCount/20 {
					t.Errorf("ratio %g: over 5%% of the seeds fail, expected the vector %q and a rule: %t", ratio, shape.Vector, shape.HasRule)
				}
			}
		})
	}
}

// The normal traffic of this seed seems to have risen too, so the rule seems to miss 12% of the rise.
func TestLimitSamplingNoiseWithholdsARule(t *testing.T) {
	found := trial{normal: attack.Normal, added: attack.Shapes[2].Generate, ratio: 1, seed: 28}.findSignature(t)
	if found.Verdict == signature.Attack {
		t.Error("the flood has a rule: make this a regression test, or select a seed that -seeds 100 still reports")
	} else if !strings.Contains(found.Summary, "the bounds allow one") {
		t.Errorf("the summary denies that a rule exists: %s", found.Summary)
	}
}

func TestEdgesWithoutDrawsGiveSignaturesOfThreeFields(t *testing.T) {
	normalSamples := generateSamples(attack.Normal)
	for _, shape := range []attack.Shape{attack.Shapes[0], attack.Shapes[1], attack.Shapes[3], attack.Shapes[4]} {
		for _, oldEdgeCount := range []traffic.EdgeID{1, edgeCount} {
			found := trial{normal: attack.Normal, added: shape.Generate, ratio: 5, refuse: func(edge traffic.EdgeID) traffic.Reason {
				if edge < oldEdgeCount {
					return pull.ReasonUnsupported
				}
				return ""
			}}.findSignature(t)
			hasGoodTerms := measureMatchedShare(t, found.Terms, generateSamples(shape.Generate)) >= 0.95 && measureMatchedShare(t, found.Terms, normalSamples) < 0.01
			// A table has no IP length, so terms with a frame length are no rule.
			expected := map[string]signature.Verdict{
				"memcached": signature.Attack, "syn": signature.Inconclusive, "own-port": signature.Inconclusive, "flash-crowd": signature.Ordinary,
			}[shape.Name]
			hasReason := strings.Contains(found.Summary, "IP length")
			if found.Verdict != expected || hasReason != (expected == signature.Inconclusive) || hasGoodTerms != shape.HasRule || found.Partial {
				t.Errorf("%s with %d old edges: %s", shape.Name, oldEdgeCount, found.Summary)
			}
		}
	}
}

func TestFloodsThatResembleConnectionsHaveRules(t *testing.T) {
	normalSamples := generateSamples(attack.Normal)
	clients := attack.Shapes[slices.IndexFunc(attack.Shapes, func(s attack.Shape) bool { return s.Name == "quic-crowd" })].Generate
	for name, flood := range map[string]attack.Generator{
		"unequal source ports": clients.Modify(func(p *attack.Packet, random *rand.Rand) {
			p.SourcePort = 7001 + [...]uint16{1, 2, 3, 4, 5, 5, 5, 5, 5, 19: 0}[random.IntN(20)]
		}),
		"five sets of flags": clients.Modify(func(p *attack.Packet, random *rand.Rand) {
			p.Protocol, p.TransportBytes = traffic.ProtocolTCP, 1441+random.IntN(40)
			p.Flags = traffic.FlagACK | [...]uint8{0, traffic.FlagPSH, traffic.FlagURG, traffic.FlagFIN, traffic.FlagPSH | traffic.FlagURG}[random.IntN(5)]
		}),
	} {
		found := trial{normal: attack.Normal, added: flood, ratio: 6}.findSignature(t)
		if found.Verdict != signature.Attack || measureMatchedShare(t, found.Terms, generateSamples(flood)) < 0.95 || measureMatchedShare(t, found.Terms, normalSamples) >= 0.01 {
			t.Errorf("%s: %s", name, found.Summary)
		}
	}
}

// The searched part of a tiny baseline can lack the service, which then gets a term of its own.
func TestTinyBaselineAddsNoHarmfulTermToAReflection(t *testing.T) {
	service := attack.Shapes[slices.IndexFunc(attack.Shapes, func(s attack.Shape) bool { return s.Name == "ack-with-payload" })].Generate.Modify(
		func(p *attack.Packet, random *rand.Rand) { p.TransportBytes = 32 + random.IntN(1400) })
	for seed := range uint64(10) {
		input := trial{normal: service, added: attack.Shapes[0].Generate, ratio: 15, seed: seed}.buildInput(t)
		baseline := &input.Baselines[0]
		baseline.Samples, baseline.MaxWeight = baseline.Samples[:8], baseline.Reference.Estimate.Value/12
		baseline.Reference.Estimate.Value = 8 * baseline.MaxWeight
		for index := range baseline.Samples {
			baseline.Samples[index].Weight = baseline.MaxWeight
		}
		for partition := range uint64(4) {
			if found := signature.Find(input, rand.New(rand.NewPCG(seed, partition))); !found.HasRule() || len(found.Terms) != 1 {
				t.Errorf("seed %d, partition %d: %s", seed, partition, found.Summary)
			}
		}
	}
}

func TestFewSamplesRarelyGiveARuleThatMissesAQuarterOfTheRise(t *testing.T) {
	added := func(random *rand.Rand) attack.Packet {
		if random.IntN(4) == 0 {
			return attack.Normal(random)
		}
		return attack.Shapes[0].Generate(random)
	}
	const trialCount = 20
	ruleCount := 0
	for seed := range uint64(trialCount) {
		if (trial{normal: attack.Normal, added: added, ratio: 1, seed: seed, sampleCount: 600}).findSignature(t).Verdict == signature.Attack {
			ruleCount++
		}
	}
	if ruleCount > trialCount/20 {
		t.Errorf("%d of %d trials have a rule, expected at most 5%%", ruleCount, trialCount)
	}
}

func TestCrowdOfUploadsIsOrdinary(t *testing.T) {
	segments := attack.Shapes[slices.IndexFunc(attack.Shapes, func(s attack.Shape) bool { return s.Name == "realistic-ack" })].Generate
	for _, test := range []struct {
		pushShare   float64
		lengthCount int
		expected    signature.Verdict
	}{{0.25, 1, signature.Ordinary}, {0.03, 30, signature.Ordinary}, {0, 1, signature.Attack}} {
		added := segments.Modify(func(p *attack.Packet, random *rand.Rand) {
			if p.TransportBytes = 1480 - random.IntN(test.lengthCount); random.Float64() < test.pushShare {
				p.Flags |= traffic.FlagPSH
			}
		})
		if found := (trial{normal: attack.Normal, added: added, ratio: 6}).findSignature(t); found.Verdict != test.expected {
			t.Errorf("%+v: %s", test, found.Summary)
		}
	}
}

// generateFullSegments returns data segments, a quarter of them with PSH, to which setPorts is applied.
func generateFullSegments(setPorts func(*attack.Packet, *rand.Rand)) attack.Generator {
	segments := attack.Shapes[slices.IndexFunc(attack.Shapes, func(s attack.Shape) bool { return s.Name == "realistic-ack" })].Generate
	return segments.Modify(func(p *attack.Packet, random *rand.Rand) {
		setPorts(p, random)
		if p.TransportBytes = 1480; random.Float64() < 0.25 {
			p.Flags |= traffic.FlagPSH
		}
	})
}

func TestFullSegmentsAreAFloodOnlyOnPortsThatNoTransferUses(t *testing.T) {
	for name, test := range map[string]struct {
		sourcePort uint16
		firstPort  int
		expected   signature.Verdict
	}{
		"a flood from port 80": {80, 1, signature.Attack}, "a flood from many ports": {0, 1, signature.Attack},
		"downloads behind NAT": {80, 1024, signature.Ordinary}, "passive FTP uploads": {0, 49152, signature.Ordinary},
	} {
		added := generateFullSegments(func(p *attack.Packet, random *rand.Rand) {
			p.SourcePort, p.DestinationPort = cmp.Or(test.sourcePort, p.SourcePort), uint16(test.firstPort+random.IntN(1<<16-test.firstPort))
		})
		if found := (trial{normal: attack.Normal, added: added, ratio: 6}).findSignature(t); found.Verdict != test.expected {
			t.Errorf("%s: expected %s, got: %s", name, test.expected, found.Summary)
		}
	}
}

func TestFloodOfFullSegmentsNeedsFewSamples(t *testing.T) {
	added := generateFullSegments(func(p *attack.Packet, random *rand.Rand) {
		p.DestinationPort = uint16(1 + random.IntN(1<<16-1))
	})
	for seed := range uint64(8) {
		if found := (trial{normal: attack.Normal, added: added, ratio: 6, seed: seed, sampleCount: 3000}).findSignature(t); found.Verdict != signature.Attack {
			t.Errorf("seed %d: expected an attack, got: %s", seed, found.Summary)
		}
	}
}

func TestFloodOfFullSegmentsToLowPortsIsAnAttack(t *testing.T) {
	added := generateFullSegments(func(p *attack.Packet, random *rand.Rand) {
		p.DestinationPort = uint16(1 + random.IntN(5000))
	})
	if found := (trial{normal: attack.Normal, added: added, ratio: 6}).findSignature(t); found.Verdict != signature.Attack {
		t.Errorf("expected an attack, got: %s", found.Summary)
	}
}

func TestUploadsOfWhichManyHaveLowPortsAreOrdinary(t *testing.T) {
	added := generateFullSegments(func(p *attack.Packet, random *rand.Rand) {
		if p.DestinationPort = 443; random.Float64() < 0.15 {
			p.SourcePort = uint16(1 + random.IntN(511))
		}
	})
	if found := (trial{normal: attack.Normal, added: added, ratio: 6}).findSignature(t); found.Verdict == signature.Attack {
		t.Errorf("expected no attack, got: %s", found.Summary)
	}
}

func TestUploadsFromReservedPortsAreOrdinary(t *testing.T) {
	added := generateFullSegments(func(p *attack.Packet, random *rand.Rand) {
		p.SourcePort, p.DestinationPort = uint16(665+random.IntN(1024-665)), 443
	})
	if found := (trial{normal: attack.Normal, added: added, ratio: 6}).findSignature(t); found.Verdict == signature.Attack {
		t.Errorf("expected no attack, got: %s", found.Summary)
	}
}

func TestBaselineThatHasTheAttackIsSkipped(t *testing.T) {
	input := trial{normal: attack.Normal, added: attack.Shapes[0].Generate, ratio: 5}.buildInput(t)
	clean := input.Baselines[0]
	flooded := signature.Baseline{Traffic: trial{normal: attack.Normal, added: attack.Shapes[0].Generate, ratio: 5, seed: 1}.buildInput(t).Current, Reference: clean.Reference}
	for expected, baselines := range map[signature.Verdict][]signature.Baseline{
		signature.Inconclusive: nil, signature.NoRise: {flooded}, signature.Attack: {flooded, clean},
	} {
		input.Baselines = baselines
		if actual := signature.Find(input, rand.New(rand.NewPCG(1, 1))); actual.Verdict != expected {
			t.Errorf("with %d baselines, the verdict is %s, expected %s", len(baselines), actual.Verdict, expected)
		}
	}
}

func BenchmarkFind(b *testing.B) {
	for _, shape := range attack.Shapes[:5] {
		input := trial{normal: attack.Normal, added: shape.Generate, ratio: 2}.buildInput(b)
		b.Run(shape.Name, func(b *testing.B) {
			for random := rand.New(rand.NewPCG(1, 1)); b.Loop(); {
				signature.Find(input, random)
			}
		})
	}
}
