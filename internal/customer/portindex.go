package customer

import (
	"math"
	"slices"
	"sort"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// portIndex finds the restricted row, one with ports or a protocol, that decides a packet's customer, if there is one.
type portIndex struct {
	// trie maps an address to an index of tables. It has the prefixes with restricted rows, and with
	// index 0 the prefixes within those that have only an unrestricted row.
	trie trie
	// tables[0] is unused.
	tables []portTable
	rules  []portRule
	// ownerIDs has, in ascending order, the customers that an undecided packet may truly have.
	ownerIDs []uint32
}

// portTable is the restricted rows of one prefix.
type portTable struct {
	// The rules from firstRule up to endRule are ordered as their rows.
	firstRule, endRule int32
	// parent is the table to try if no rule matches. It is 0 if an unrestricted row is next in precedence.
	parent uint32
}

// A rule's key is a protocol value, which is traffic.None for every protocol, above a dst_port value.
const (
	portValueBits = 17
	maxPortValue  = math.MaxUint16 + 1
)

func newRuleKey(protocol uint16, portValue uint32) uint32 {
	return uint32(protocol)<<portValueBits | portValue
}

// portRule matches the keys from first to last, which have one protocol.
type portRule struct {
	first, last uint32
	id          uint32
	// parent is the index of the table's narrowest rule that contains this one, or -1.
	parent int32
}

// newPortIndex returns nil if no row is restricted. It requires rows ordered by compareRows.
func newPortIndex(rows []row) *portIndex {
	if !slices.ContainsFunc(rows, row.isRestricted) {
		return nil
	}
	index := &portIndex{tables: make([]portTable, 1), ownerIDs: listUndecidedOwners(rows)}
	// The id of these rows is an index of tables. enclosing is those that contain the current prefix.
	var prefixes, enclosing []row
	for len(rows) > 0 {
		prefix := row{Address: rows[0].Address, length: rows[0].length}
		rowCount := 1
		for rowCount < len(rows) && rows[rowCount].Address == prefix.Address && rows[rowCount].length == prefix.length {
			rowCount++
		}
		for len(enclosing) > 0 && !enclosing[len(enclosing)-1].toPrefix().Contains(prefix.toPrefix().Addr()) {
			enclosing = enclosing[:len(enclosing)-1]
		}
		switch own := rows[:rowCount]; {
		case !own[0].isRestricted():
			prefix.id = index.appendTable(own[1:], 0)
		case len(enclosing) > 0:
			prefix.id = index.appendTable(own, enclosing[len(enclosing)-1].id)
		default:
			prefix.id = index.appendTable(own, 0)
		}
		if prefix.id != 0 || len(enclosing) > 0 {
			prefixes = append(prefixes, prefix)
			enclosing = append(enclosing, prefix)
		}
		rows = rows[rowCount:]
	}
	index.trie = newTrie(prefixes)
	return index
}

// listUndecidedOwners returns the IDs of the restricted rows, and of the narrowest unrestricted row around each.
func listUndecidedOwners(rows []row) (ids []uint32) {
	var enclosing []row
	for _, row := range rows {
		for len(enclosing) > 0 && !enclosing[len(enclosing)-1].toPrefix().Contains(row.toPrefix().Addr()) {
			enclosing = enclosing[:len(enclosing)-1]
		}
		if !row.isRestricted() {
			enclosing = append(enclosing, row)
		} else if ids = append(ids, row.id); len(enclosing) > 0 {
			ids = append(ids, enclosing[len(enclosing)-1].id)
		}
	}
	slices.Sort(ids)
	return slices.Clone(slices.Compact(ids))
}

// appendTable returns the index of a new table of rows, or 0 if there are none.
func (x *portIndex) appendTable(rows []row, parent uint32) uint32 {
	if len(rows) == 0 {
		return 0
	}
	table := portTable{firstRule: int32(len(x.rules)), endRule: int32(len(x.rules) + len(rows)), parent: parent}
	previous := int32(-1)
	for _, row := range rows {
		first, last := newRuleKey(row.protocol, traffic.None), newRuleKey(row.protocol, maxPortValue)
		if row.ports.isSet {
			first, last = newRuleKey(row.protocol, traffic.EncodePort(row.ports.first)), newRuleKey(row.protocol, traffic.EncodePort(row.ports.last))
		}
		x.rules = append(x.rules, portRule{first, last, row.id, x.findEnclosingRule(previous, last)})
		previous = int32(len(x.rules) - 1)
	}
	x.tables = append(x.tables, table)
	return uint32(len(x.tables) - 1)
}

// findEnclosingRule returns rule, or the first of its ancestors, that ends at or after key, or else -1.
func (x *portIndex) findEnclosingRule(rule int32, key uint32) int32 {
	for rule >= 0 && x.rules[rule].last < key {
		rule = x.rules[rule].parent
	}
	return rule
}

// findStartedRule returns the last rule of table that starts at or before key, or else -1.
func (x *portIndex) findStartedRule(table *portTable, key uint32) int32 {
	rules := x.rules[table.firstRule:table.endRule]
	if startedCount := sort.Search(len(rules), func(i int) bool { return rules[i].first > key }); startedCount > 0 {
		return table.firstRule + int32(startedCount) - 1
	}
	return -1
}

// findRule returns the narrowest rule of table that contains key, or else -1.
func (x *portIndex) findRule(table *portTable, key uint32) int32 {
	return x.findEnclosingRule(x.findStartedRule(table, key), key)
}

// hasPortRule reports whether table has a rule with ports for exactly protocol, which may be traffic.None.
func (x *portIndex) hasPortRule(table *portTable, protocol uint16) bool {
	rule := x.findStartedRule(table, newRuleKey(protocol, maxPortValue))
	return rule >= 0 && x.rules[rule].first > newRuleKey(protocol, traffic.None)
}

// findProtocolRule returns the rule of table with exactly protocol that contains port and takes
// precedence over general, which is the rule for every protocol or -1. Otherwise it returns -1.
func (x *portIndex) findProtocolRule(table *portTable, port uint32, protocol uint16, general int32) int32 {
	if own := x.findRule(table, newRuleKey(protocol, port)); own >= 0 && (general < 0 || x.measureRule(own) <= x.measureRule(general)) {
		return own
	}
	return -1
}

// dependsOnProtocol reports whether findProtocolRule finds a rule for some protocol.
func (x *portIndex) dependsOnProtocol(table *portTable, port uint32, general int32) bool {
	for rule := table.endRule - 1; rule >= 0 && x.rules[rule].first > maxPortValue; {
		protocol := uint16(x.rules[rule].first >> portValueBits)
		if x.findProtocolRule(table, port, protocol, general) >= 0 {
			return true
		}
		rule = x.findStartedRule(table, newRuleKey(protocol-1, maxPortValue))
	}
	return false
}

// lookup returns the customer of the deciding restricted row, or else defaultID. It returns traffic.None
// and false if the decision needs a port or a protocol that the packet has, but does not show.
func (x *portIndex) lookup(address *traffic.Address, port uint32, protocol uint16, defaultID uint32) (id uint32, isDecided bool) {
	isPortHidden := port == traffic.None && (!isStatedProtocol(protocol) || traffic.HasPorts(uint8(protocol-1)))
	for index := x.trie.lookup(address); index != 0; index = x.tables[index].parent {
		table := &x.tables[index]
		if isPortHidden && (!isStatedProtocol(protocol) || x.hasPortRule(table, traffic.None) || x.hasPortRule(table, protocol)) {
			return traffic.None, false
		}
		rule := x.findRule(table, newRuleKey(traffic.None, port))
		if hasProtocolRule := x.rules[table.endRule-1].first > maxPortValue; hasProtocolRule {
			if !isStatedProtocol(protocol) {
				if x.dependsOnProtocol(table, port, rule) {
					return traffic.None, false
				}
			} else if own := x.findProtocolRule(table, port, protocol, rule); own >= 0 {
				rule = own
			}
		}
		if rule >= 0 {
			return x.rules[rule].id, true
		}
	}
	return defaultID, true
}

func (x *portIndex) measureRule(rule int32) uint32 { return x.rules[rule].last - x.rules[rule].first }
