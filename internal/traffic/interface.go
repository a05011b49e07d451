package traffic

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	// MaxInterfaceCount limits the interfaces that have traffic in one epoch and direction of an edge.
	MaxInterfaceCount = 4096
	// MaxInterfaceNameBytes holds an IPv6 address and an interface index.
	MaxInterfaceNameBytes = 64
)

// interfaceNamePattern excludes the separators of keys and of filters, and the # of a value without a name.
var interfaceNamePattern = regexp.MustCompile(`^[^\pC\pZ+,#\x{FFFD}]+$`)

// CheckInterfaceName returns an error unless an interface can have name.
func CheckInterfaceName(name string) error {
	if len(name) > MaxInterfaceNameBytes || name == NoneName || !interfaceNamePattern.MatchString(name) {
		return fmt.Errorf("interface name %q must have 1 to %d bytes of printable UTF-8 without a space, +, # or comma, and not be %s",
			name, MaxInterfaceNameBytes, NoneName)
	}
	return nil
}

// EncodeInterface returns the interface value of name, or None for "". The value is a hash, so it identifies
// an interface only within one edge, which marks the names that collide: see CollisionSuffix. It is at most MaxInterfaceValue.
func EncodeInterface(name string) uint32 {
	if name == "" {
		return None
	}
	return uint32(xxhash.Sum64String(name)%MaxInterfaceValue) + 1
}

// CollisionSuffix follows a name in InterfaceTotals if another interface of the edge has the same value. No name contains it, so
// the result has a value of its own. Samples have the shared value, and so do not observe the field in such an epoch.
const CollisionSuffix = "#"

// CutCollisionSuffix returns the interface's name for that of an InterfaceTotal, and whether they differ.
func CutCollisionSuffix(listedName string) (name string, isColliding bool) {
	return strings.CutSuffix(listedName, CollisionSuffix)
}

// MaxInterfaceValue is the largest result of EncodeInterface.
const MaxInterfaceValue = math.MaxUint32

// interfaceSyntax cannot recover a name, and formats a value as "#1a2b3c4d". An answer gets the name from the edge's InterfaceTotals.
var interfaceSyntax = syntax{
	limit: MaxInterfaceValue,
	parse: func(text string, _ CustomerNames) (ValueRange, error) {
		if digits, isValue := strings.CutPrefix(text, "#"); isValue {
			if value, err := strconv.ParseUint(digits, 16, 32); err == nil && value != None {
				return NewValueRange(value, value), nil
			}
		}
		value := uint64(EncodeInterface(text))
		return NewValueRange(value, value), CheckInterfaceName(text)
	},
	format: func(values ValueRange, _ CustomerNames) string { return fmt.Sprintf("#%08x", values.First.Low) },
}

// InterfaceTotal is the part of an epoch's totals that crossed one interface.
type InterfaceTotal struct {
	// Name is empty for the traffic whose input states no interface, which has the key none.
	Name                   string
	PacketCount, ByteCount uint64
}

// InterfaceTotals strictly ascend by Name, and each has a packet. They are replaced rather than modified.
type InterfaceTotals []InterfaceTotal

// Add returns the sum of t and added, which may be in any order.
func (t InterfaceTotals) Add(added ...InterfaceTotal) (sum InterfaceTotals) {
	all := slices.Concat(t, added)
	slices.SortFunc(all, func(a, b InterfaceTotal) int { return cmp.Compare(a.Name, b.Name) })
	for _, total := range all {
		if last := len(sum) - 1; last >= 0 && sum[last].Name == total.Name {
			sum[last].PacketCount += total.PacketCount
			sum[last].ByteCount += total.ByteCount
		} else if total.PacketCount > 0 {
			sum = append(sum, total)
		}
	}
	return sum
}

// Contains reports whether one of t has the given value.
func (t InterfaceTotals) Contains(value uint32) bool {
	return slices.ContainsFunc(t, func(total InterfaceTotal) bool { return EncodeInterface(total.Name) == value })
}

// HasCollision reports whether a name of t has CollisionSuffix.
func (t InterfaceTotals) HasCollision() bool {
	return slices.ContainsFunc(t, func(total InterfaceTotal) bool { return strings.HasSuffix(total.Name, CollisionSuffix) })
}

// IsComplete reports whether t accounts for all of packetCount packets, within the limits on
// names and their number, and no two of its names have the same value.
func (t InterfaceTotals) IsComplete(packetCount uint64) bool {
	values := make([]uint32, len(t))
	var sum uint64
	for index, total := range t {
		if total.Name != "" && CheckInterfaceName(strings.TrimSuffix(total.Name, CollisionSuffix)) != nil {
			return false
		}
		values[index] = EncodeInterface(total.Name)
		sum += total.PacketCount
	}
	slices.Sort(values)
	return sum == packetCount && len(t) <= MaxInterfaceCount && len(slices.Compact(values)) == len(t)
}

// NameValues returns key with each interface value, as Field.Format writes it, replaced by its name in t.
func (t InterfaceTotals) NameValues(key string) string {
	parts := strings.Split(key, FieldSeparator)
	for _, total := range t {
		value := uint64(EncodeInterface(total.Name))
		if index := slices.Index(parts, interfaceSyntax.format(NewValueRange(value, value), nil)); index >= 0 {
			parts[index] = total.Name
		}
	}
	return strings.Join(parts, FieldSeparator)
}

// EscapeInterfaceName returns the name under which the network device deviceName is counted.
// It writes each byte that CheckInterfaceName refuses as %XX, so "a+b" becomes "a%2Bb".
func EscapeInterfaceName(deviceName string) string {
	if CheckInterfaceName(deviceName) == nil {
		return deviceName
	}
	var escaped strings.Builder
	for _, octet := range []byte(deviceName) {
		if deviceName != NoneName && CheckInterfaceName(string([]byte{octet})) == nil {
			escaped.WriteByte(octet)
		} else {
			fmt.Fprintf(&escaped, "%%%02X", octet)
		}
	}
	return escaped.String()
}
