package customer

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/rivermark/sketchmon/internal/setup/csvtable"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Limits of a Map.
const (
	// MaxPrefixCount limits the rows.
	MaxPrefixCount = 5_000_000
	MaxNameBytes   = 255
	// MaxEncodedBytes limits a map, which has the names of all earlier maps too, and what an edge downloads.
	MaxEncodedBytes = 512 << 20
	// maxRowBytes is the longest encoding of a row.
	maxRowBytes = 28
	// maxPortRangeCount limits the ranges of several ports in one prefix, which are compared in pairs.
	maxPortRangeCount = 1000
)

// Builder collects the rows of a Map.
type Builder struct {
	names []string
	ids   map[string]uint32
	// rows has the customer of each row. A key has an id only if it has no prefix.
	rows map[row]uint32
	// rangeRows has each prefix's rows with a range of several ports.
	rangeRows map[netip.Prefix][]row
}

// NewBuilder returns a Builder that has the names and IDs of previous, which may be nil, and no prefixes.
func NewBuilder(previous *Map) *Builder {
	builder := &Builder{ids: map[string]uint32{}, rows: map[row]uint32{}, rangeRows: map[netip.Prefix][]row{}}
	if previous != nil {
		builder.names = slices.Clone(previous.names)
		maps.Copy(builder.ids, previous.ids)
	}
	return builder
}

// AddName returns the ID of name, and assigns the next one if name is new.
// The ID of NoneName is traffic.None.
func (b *Builder) AddName(name string) (uint32, error) {
	if id, exists := b.ids[name]; exists {
		return id, nil
	}
	name = normalizeName(name)
	if id, exists := b.ids[name]; exists || name == NoneName {
		return id, nil
	}
	return b.appendName(name)
}

// appendName assigns the next ID to name, which must be new.
func (b *Builder) appendName(name string) (uint32, error) {
	if err := validateName(name); err != nil {
		return 0, err
	}
	if len(b.names) == traffic.MaxCustomerID {
		return 0, fmt.Errorf("customer %q exceeds the limit of %d names", name, traffic.MaxCustomerID)
	}
	name = strings.Clone(name)
	b.names = append(b.names, name)
	b.ids[name] = uint32(len(b.names))
	return b.ids[name], nil
}

// normalizeStoredNames gives each name from an earlier release its normal form, unless that is invalid or another customer's.
func (b *Builder) normalizeStoredNames() {
	for index, name := range b.names {
		normalized := normalizeName(name)
		if normalized == name || normalized == NoneName || b.ids[normalized] != 0 || validateName(normalized) != nil {
			continue
		}
		b.names[index] = normalized
		b.ids[normalized] = b.ids[name]
	}
}

// AddPrefix assigns prefix to the named customer. NoneName excludes prefix from the
// prefixes that contain it. Assigning one prefix to two customers is an error.
func (b *Builder) AddPrefix(prefix netip.Prefix, name string) error {
	return b.addPrefixRow(prefix, portRange{}, traffic.None, name)
}

// listCustomer keeps the named customer in the map, whether or not it has a prefix.
func (b *Builder) listCustomer(name string) error {
	id, err := b.AddName(name)
	if err != nil || id == traffic.None {
		return err
	}
	return b.storeRow(row{id: id}, id)
}

func (b *Builder) storeRow(key row, id uint32) error {
	if len(b.rows) == MaxPrefixCount {
		if _, exists := b.rows[key]; !exists {
			return fmt.Errorf("the map exceeds the limit of %d prefixes", MaxPrefixCount)
		}
	}
	b.rows[key] = id
	return nil
}

func (b *Builder) addPrefixRow(prefix netip.Prefix, ports portRange, protocol uint16, name string) error {
	if !prefix.IsValid() || prefix != prefix.Masked() {
		return fmt.Errorf("prefix %s has bits set beyond its length; its network is %s", prefix, prefix.Masked())
	}
	// An IPv4 packet never has a mapped address, so ::ffff:10.0.0.0/112 stands for 10.0.0.0/16.
	if address := prefix.Addr(); address.Is4In6() {
		prefix = netip.PrefixFrom(address.Unmap(), prefix.Bits()-96)
	}
	id, err := b.AddName(name)
	if err != nil {
		return err
	}
	key := row{Address: traffic.AddressFrom(prefix.Addr()), length: uint8(prefix.Bits()), ports: ports, protocol: protocol}
	if previousID, exists := b.rows[key]; exists {
		if previousID == id {
			return nil
		}
		previousName, _ := (&Map{names: b.names}).Name(previousID)
		return fmt.Errorf("prefix %s of customer %q conflicts with an earlier row for customer %q", key.describeMatch(), name, previousName)
	}
	if ports.first != ports.last {
		earlier := b.rangeRows[prefix]
		isCrossing := func(other row) bool {
			return ports.crosses(other.ports) && (other.protocol == protocol || !other.hasProtocol() || !key.hasProtocol())
		}
		if index := slices.IndexFunc(earlier, isCrossing); index >= 0 {
			return fmt.Errorf("ports %s of prefix %s overlap ports %s of an earlier row, and neither range contains the other", ports, prefix, earlier[index].ports)
		}
		if len(earlier) == maxPortRangeCount {
			return fmt.Errorf("prefix %s exceeds the limit of %d port ranges", prefix, maxPortRangeCount)
		}
		b.rangeRows[prefix] = append(earlier, key)
	}
	return b.storeRow(key, id)
}

// buildWithinLimit is Build, unless the result adds a name to previous and could exceed MaxEncodedBytes.
func (b *Builder) buildWithinLimit(previous *Map) (*Map, error) {
	nameBytes := len(b.names)
	for _, name := range b.names {
		nameBytes += len(name)
	}
	if limit := MaxEncodedBytes - 2 - maxRowBytes*len(b.rows); nameBytes > limit && len(b.names) > previous.NameCount() {
		return nil, fmt.Errorf("the %d customer names of this map and of all earlier ones take %d bytes, and the limit beside %d rows is %d",
			len(b.names), nameBytes, len(b.rows), limit)
	}
	return b.Build(), nil
}

// Build returns the Map. It is nil if there are no names and no prefixes.
func (b *Builder) Build() *Map {
	if len(b.names) == 0 && len(b.rows) == 0 {
		return nil
	}
	rows := make([]row, 0, len(b.rows))
	for key, id := range b.rows {
		key.id = id
		rows = append(rows, key)
	}
	slices.SortFunc(rows, compareRows)
	encoded := encode(b.names, rows)
	m := newMap(rows, encoded)
	m.names = slices.Clone(b.names)
	m.ids = maps.Clone(b.ids)
	m.encoded = encoded
	return m
}

// normalizeName makes names that look equal compare equal: it removes invisible characters,
// composes accents, and replaces each run of white space with one space.
func normalizeName(name string) string {
	// One pass can leave a joiner after a character that it has turned into ASCII, such as a no-break space.
	for {
		normalized := norm.NFC.String(strings.Join(strings.Fields(csvtable.RemoveInvisible(name)), " "))
		if normalized == name {
			return name
		}
		name = normalized
	}
}

func validateName(name string) error {
	switch {
	case name == "":
		return errors.New("customer name is empty")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("customer name %.40q... is longer than %d bytes", name, MaxNameBytes)
	case !utf8.ValidString(name):
		return fmt.Errorf("customer name %q is not UTF-8; save the file as CSV UTF-8", name)
	case strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("customer name %q contains a control character", name)
	default:
		return nil
	}
}
