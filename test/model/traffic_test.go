package model

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const flowCount = len(testcluster.StandardFlows)

var customerNames = []string{"acme", "bolt", "cask", "dune", "echo"}

// flow is one of a host's flows in one epoch and direction. It has the headers of testcluster.StandardFlows[index].
type flow struct {
	testcluster.Flow
	index int
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func getSourcePrefix(f testcluster.Flow) netip.Prefix {
	return netip.PrefixFrom(f.Source, traffic.IPv4PrefixBits)
}

// formatKey returns the flow's key in a single-field dimension.
func (f flow) formatKey(dimension traffic.Dimension, customers *customerMap) string {
	switch dimension {
	case traffic.SrcPrefix:
		return getSourcePrefix(f.Flow).String()
	case traffic.Customer:
		return cmp.Or(customers.names[f.index], "none")
	case traffic.DstPort:
		return strconv.Itoa(int(f.DstPort))
	default:
		return strconv.Itoa(int(f.SrcPort))
	}
}

// hasKey reports whether the flow counts for key. Every flow counts for the empty key, which stands for the total.
func (f flow) hasKey(dimension traffic.Dimension, key string, customers *customerMap) bool {
	if key != "" && dimension == traffic.SrcPrefix {
		prefix, err := netip.ParsePrefix(key)
		return err == nil && prefix.Overlaps(getSourcePrefix(f.Flow))
	}
	return key == "" || key == f.formatKey(dimension, customers)
}

// customerMap names the customer of each flow, or none.
type customerMap struct {
	firstEpoch traffic.Epoch
	// madeAt is when the map was set, and every shard has it by copiedEpoch.
	madeAt      time.Time
	copiedEpoch traffic.Epoch
	digest      string
	names       [flowCount]string
	// prefixCount differs among the maps of a run, and so tells which one an edge has.
	prefixCount int
}

// takesAddressFrom reports whether the customer key, which may be none, has an address in previous that it lacks in m.
func (m *customerMap) takesAddressFrom(previous *customerMap, key string) bool {
	addedRowCount := 0
	for index, name := range m.names {
		if previous.names[index] == key && name != key {
			return true
		}
		addedRowCount += min(len(name), 1) - min(len(previous.names[index]), 1)
	}
	// The padding starts after the rows of the flows, and ends later in each map.
	return key == "none" || key == customerNames[0] && addedRowCount > 0
}

// encodeCSV pads the map to prefixCount with addresses of the first customer, which every map therefore has.
func (m *customerMap) encodeCSV() []byte {
	text := []byte("prefix,customer\n")
	rowCount := 0
	for index, name := range m.names {
		if name != "" {
			text = fmt.Appendf(text, "%s/32,%s\n", testcluster.StandardFlows[index].Destination, name)
			rowCount++
		}
	}
	for ; rowCount < m.prefixCount; rowCount++ {
		text = fmt.Appendf(text, "198.18.%d.1/32,%s\n", rowCount, customerNames[0])
	}
	return text
}
