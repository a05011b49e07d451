// Package signature describes a rise of traffic by the field values that match most of what was added and
// little of what was there before, and prints them as filter rules. docs/internals/signatures.md gives the method.
package signature

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A rule must match minRiseShare of the rise, and less than maxCollateralShare of the earlier traffic.
const minRiseShare, maxCollateralShare = 0.95, 0.01

// Verdict is what a Signature says about a rise.
type Verdict string

// The verdicts. The first three have terms, and so does Inconclusive if only the IP lengths or the oldest baseline are missing.
const (
	// Attack means that the terms are a rule.
	Attack Verdict = "attack"
	// Unproved means that the terms are a rule, but the flash crowd of a service can have the same samples.
	Unproved Verdict = "unproved"
	// Inseparable means that most of the rise is a known vector, but the terms miss one of the two limits of a rule.
	Inseparable Verdict = "inseparable"
	// Ordinary means that the rise resembles the earlier traffic.
	Ordinary Verdict = "ordinary"
	// NoRise means that the traffic is not measurably above the baseline.
	NoRise Verdict = "no_rise"
	// Inconclusive means that the samples are too few or lack a needed IP length, or a needed baseline is not retained.
	Inconclusive Verdict = "inconclusive"
)

// verdictOrder begins with the most informative. Find sets Unproved only after the search.
var verdictOrder = []Verdict{Attack, Inseparable, Ordinary, NoRise, Inconclusive}

// Signature describes the traffic that was added since BaselineEpoch.
type Signature struct {
	Verdict Verdict `json:"verdict"`
	// Summary states the other members in a few sentences.
	Summary string `json:"summary"`
	// A packet matches the signature if it matches any of Terms. They descend by their share of the rise.
	Terms []Term `json:"terms"`
	// RiseShare is what the terms match of the rise, and CollateralShare of the packets of Baseline.Reference.
	RiseShare       *Share        `json:"rise_share,omitempty"`
	CollateralShare *Share        `json:"collateral_share,omitempty"`
	BaselineEpoch   traffic.Epoch `json:"baseline_epoch,omitempty"`
	// Partial is set if the shares leave out some edges of the scope.
	Partial bool `json:"partial"`

	// disputingEpoch, unless 0, is another baseline of which the terms match more. CollateralShare.Upper includes it.
	disputingEpoch traffic.Epoch
	// lacksOldestBaseline is set if a term may be a service whose outage fills the baselines that its edges have.
	lacksOldestBaseline bool
	// mayDropService is set if a term can match the clients of a service that the searched baseline lacks.
	mayDropService bool
	// objection, unless empty, is why Verify has left the rule unproved. isHarmful is as in findObjection.
	objection string
	isHarmful bool
}

// HasRule reports whether the terms are a rule, proved or not.
func (s *Signature) HasRule() bool { return s.Verdict == Attack || s.Verdict == Unproved }

// AcceptUnproved returns a copy of s whose rule is printed as that of an Attack, also if it is Unproved.
func (s *Signature) AcceptUnproved() *Signature {
	accepted := *s
	if s.HasRule() {
		accepted.Verdict = Attack
	}
	return &accepted
}

// Share is a number in [0, 1], with its bounds.
type Share struct {
	Estimate float64 `json:"estimate"`
	Lower    float64 `json:"lower"`
	Upper    float64 `json:"upper"`
}

// String rounds the bounds outwards.
func (s Share) String() string {
	return fmt.Sprintf("%.1f%% (%.1f%% to %.1f%%)", 100*s.Estimate, math.Floor(1000*s.Lower)/10, math.Ceil(1000*s.Upper)/10)
}

// Term matches the packets that have one of the listed keys in each field of Match.
type Term struct {
	Vector string `json:"vector"`
	// Match has keys in the syntax of filters. It has one protocol. A dst_port of none selects the fragments after the first.
	Match map[traffic.Dimension][]string `json:"match"`
	// IPLengths has the first and the last length of the IP packets, for each packet_length of Match, which is that of their frames.
	IPLengths [][2]uint64 `json:"ip_lengths,omitempty"`
	// FloodedUntil is the end of the last period in which the term has matched a flood. Only a rule that has passed Verify has it.
	FloodedUntil time.Time `json:"flooded_until,omitzero"`
}

// matchFields are the fields that a Term can have, in the order in which they are printed.
var matchFields = []traffic.Dimension{
	traffic.Protocol, traffic.SrcPrefix, traffic.SrcPort, traffic.DstAddr, traffic.DstPort, traffic.TCPFlags, traffic.PacketLength,
}

func (t Term) String() string {
	var conditions []string
	for _, field := range matchFields {
		if keys := t.Match[field]; len(keys) > 0 {
			conditions = append(conditions, field.String()+"="+strings.Join(keys, ","))
		}
	}
	return fmt.Sprintf("%s [%s]", t.Vector, strings.Join(conditions, " "))
}

// ListVectors returns the distinct vectors of the terms.
func (s *Signature) ListVectors() (vectors []string) {
	for _, term := range s.Terms {
		if !slices.Contains(vectors, term.Vector) {
			vectors = append(vectors, term.Vector)
		}
	}
	return vectors
}

func (s *Signature) buildSummary() (summary string) {
	switch {
	case len(s.Terms) > 0:
		var terms []string
		for _, term := range s.Terms {
			terms = append(terms, term.String())
		}
		summary = fmt.Sprintf("%s matches %s of the rise, and %s of the earlier traffic.", strings.Join(terms, " or "), s.RiseShare, s.CollateralShare)
		switch {
		case s.Verdict == Inseparable && s.RiseShare.Upper >= minRiseShare && s.CollateralShare.Lower < maxCollateralShare:
			summary += fmt.Sprintf(" No rule is known that drops %g%% of the rise and under %g%% of the earlier traffic, although the bounds allow one.",
				100*minRiseShare, 100*maxCollateralShare)
		case s.Verdict == Inseparable:
			summary += fmt.Sprintf(" No rule exists that drops %g%% of the rise and under %g%% of the earlier traffic.", 100*minRiseShare, 100*maxCollateralShare)
		case s.lacksOldestBaseline:
			summary += " No rule is known: this may be a service that returns from an outage, since its edges have no samples from two minutes earlier."
		case s.Verdict == Inconclusive:
			summary += " No rule is known: it needs the IP length, which edges and coordinators of an earlier release do not report."
		case s.objection != "":
		case s.disputingEpoch != 0:
			summary += fmt.Sprintf(" The rule matches %g%% or more of the traffic at %s, which it takes for a part of the attack.",
				100*maxCollateralShare, s.disputingEpoch.Start().UTC().Format(time.RFC3339))
		case s.CollateralShare.Upper >= maxCollateralShare:
			summary += fmt.Sprintf(" The earlier traffic has too few samples to prove that the rule drops under %g%% of it.", 100*maxCollateralShare)
		}
		if s.HasRule() && s.RiseShare.Estimate < minRiseShare {
			summary += fmt.Sprintf(" The samples are too few to prove that the rule drops %g%% of the rise.", 100*minRiseShare)
		}
		if s.Verdict == Unproved {
			summary += " The rule is unproved: " + cmp.Or(s.objection, "the clients of a new or returning service can send the same packets") + "."
		}
	case s.Verdict == Ordinary:
		summary = "No rule exists: the added packets resemble normal traffic, as those of a flash crowd do."
	case s.Verdict == NoRise:
		summary = "No rule exists: the traffic has not measurably risen in the last minutes."
	default:
		summary = "No rule is known: the edges gave too few samples from before and during the alert."
	}
	if s.Partial {
		summary += " This leaves out some edges."
	}
	return summary
}
