package netflow

import (
	"cmp"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// optionalID is an identifier plus 1, or 0 for none.
type optionalID uint64

func (r *record) readID(s slot) optionalID {
	if !r.has(s) {
		return 0
	}
	return optionalID(r.readUint(s)) + 1
}

// readInterfaceID is readID for an ifIndex, of which 0 is unknown.
func (r *record) readInterfaceID(s slot) optionalID {
	if r.readUint(s) == 0 {
		return 0
	}
	return r.readID(s)
}

// readDirection returns the record's flowDirection, or an empty set.
func (r *record) readDirection(config *ExporterConfig) traffic.DirectionSet {
	if !r.has(slotDirection) || config.IgnoresDirection {
		return 0
	}
	switch r.readUint(slotDirection) {
	case 0:
		return traffic.IngressOnly
	case 1:
		return traffic.EgressOnly
	}
	return 0 // Some exporters state 255 for an unknown direction.
}

// rateScope is what an announcement applies to, or what a record states about itself.
type rateScope struct {
	Domain domainID `json:"domain"`
	// Sampler is a samplerId, and Selector a selectorId.
	Sampler   optionalID           `json:"sampler,omitempty"`
	Selector  optionalID           `json:"selector,omitempty"`
	Template  optionalID           `json:"template,omitempty"`
	Interface optionalID           `json:"interface,omitempty"`
	Direction traffic.DirectionSet `json:"direction,omitempty"`
	// Component is a line card, port, cache or metering process, and Ordinal tells apart the rates that one datagram
	// states for one scope. No record is tied to either, so the rates of scopes that differ only in them are ambiguous.
	Component optionalID `json:"component,omitempty"`
	Ordinal   int        `json:"ordinal,omitempty"`
}

// readOptionsScope returns the scope of m.record, an options record.
func (m *messageReader) readOptionsScope() rateScope {
	r := &m.record
	scope := rateScope{
		Domain: m.header.domain, Sampler: r.readID(slotSampler), Selector: r.readID(slotSelector), Template: r.readID(slotTemplate),
		Interface: r.readInterfaceID(slotInput), Direction: r.readDirection(&m.exporter.config), Component: r.readID(slotComponent),
	}
	if number := r.readUint(slotDomain); number != 0 {
		scope.Domain.Number = uint32(number)
	}
	if output := r.readInterfaceID(slotOutput); output != 0 && (scope.Direction == traffic.EgressOnly || scope.Interface == 0 && scope.Direction == 0) {
		scope.Interface, scope.Direction = output, traffic.EgressOnly
	}
	return scope
}

// updateQuery sets m.lastQuery to the scope of m.record, a record of t, and reports whether that has changed it.
// The interface of that scope is the one on which the record was sampled.
func (m *messageReader) updateQuery(t *template) (isChanged bool) {
	r, e, query := &m.record, m.exporter, &m.lastQuery
	sampler, selector := r.readID(slotSampler), r.readID(slotSelector)
	var index optionalID
	var direction traffic.DirectionSet
	if e.rates.hasInterfaceScope {
		direction = cmp.Or(r.readDirection(&e.config), e.config.SampledDirection)
		if index = r.readInterfaceID(slotInput); direction == traffic.EgressOnly {
			index = r.readInterfaceID(slotOutput)
		}
	}
	if query.Template != 0 && query.Sampler == sampler && query.Selector == selector && query.Interface == index && query.Direction == direction {
		return false
	}
	*query = rateScope{Domain: m.header.domain, Sampler: sampler, Selector: selector, Template: optionalID(t.id) + 1, Interface: index, Direction: direction}
	return true
}

func (s rateScope) namesSampler() bool { return s.Sampler != 0 || s.Selector != 0 }

// The rank of a scope for a record is the sum of those that apply. Each outweighs all lower ones.
const (
	rankApplicable = 1
	// rankField is for each of the template, the interface and the direction that both state.
	rankField      = 1
	rankSameDomain = 8
	// rankEqualID is for a samplerId that equals a selectorId, and rankSameID for the same element.
	rankEqualID, rankSameID = 16, 32
)

// rank returns how specific s is to a record with the scope query. It is 0 if they contradict each other.
func (s rateScope) rank(query rateScope) int {
	rank := rankApplicable
	for _, values := range [...][2]optionalID{{s.Template, query.Template}, {s.Interface, query.Interface}, {optionalID(s.Direction), optionalID(query.Direction)}} {
		if values[0] != 0 && values[1] != 0 {
			if values[0] != values[1] {
				return 0
			}
			rank += rankField
		}
	}
	isSpecific := rank > rankApplicable
	if s.Domain == query.Domain {
		rank += rankSameDomain
	}
	switch {
	case !query.namesSampler() || !s.namesSampler():
		// The rate of a whole domain need not be that of a sampler.
		if s.Domain != query.Domain || query.namesSampler() && !isSpecific {
			return 0
		}
		return rank
	case conflicts(s.Sampler, query.Sampler), conflicts(s.Selector, query.Selector):
		return 0
	case s.Sampler != 0 && query.Sampler != 0, s.Selector != 0 && query.Selector != 0:
		return rank + rankSameID
	case s.Sampler|s.Selector == query.Sampler|query.Selector: // Each has only one of them.
		return rank + rankEqualID
	}
	return 0
}

// mayReplace reports whether s, of the same domain as other, may be as specific to the records that have taken the rate of other, such as query.
func (s rateScope) mayReplace(other, query rateScope) bool {
	return !conflicts(s.Template, other.Template) && !conflicts(s.Interface, other.Interface) && !conflicts(s.Direction, other.Direction) &&
		(s.countFields() >= other.countFields() || s.namesSampler() && query.namesSampler())
}

func (s rateScope) countFields() int {
	return int(min(s.Template, 1) + min(s.Interface, 1) + min(optionalID(s.Direction), 1))
}

// conflicts reports whether a and b are both stated, and differ.
func conflicts[T optionalID | traffic.DirectionSet](a, b T) bool { return a != 0 && b != 0 && a != b }
