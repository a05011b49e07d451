package netflow

import (
	"encoding/json"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxRosterDomainCount keeps the shard's copy of the exporters within its limit of 256 KiB.
const maxRosterDomainCount = 12_000

// rosterEntry is an exporter in the shard's copy.
type rosterEntry struct {
	Address netip.Addr `json:"address"`
	// Domains has the expected ones, each as its version times 2^32 plus its number.
	Domains []uint64 `json:"expected_domains,omitempty"`
}

// exportRoster returns the copy for the shard, or nil until restoreRoster has succeeded in this data directory.
func (r *Receiver) exportRoster() ([]byte, error) {
	if r.loadError != nil || !r.isRestored {
		return nil, r.loadError
	}
	entries, remainingCount := []rosterEntry{}, maxRosterDomainCount
	for _, listed := range r.listExporters() {
		var domains []uint64
		for id, d := range r.exporters[listed.Address].domains {
			if d.IsExpected {
				domains = append(domains, uint64(id.Version)<<32|uint64(id.Number))
			}
		}
		slices.Sort(domains)
		domains = domains[:min(len(domains), remainingCount)]
		entries, remainingCount = append(entries, rosterEntry{listed.Address, domains}), remainingCount-len(domains)
	}
	return json.Marshal(entries)
}

// restoreRoster also expects the exporters and domains of encoded, a result of exportRoster that may be empty.
// The finished epochs before firstEpoch lack one of them.
func (r *Receiver) restoreRoster(encoded []byte) (firstEpoch traffic.Epoch, _ error) {
	var entries []rosterEntry
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &entries); err != nil {
			return 0, fmt.Errorf("decode the shard's copy of the exporters: %w", err)
		}
	}
	expect := func(activity *telemetry.Activity) {
		if activity.FirstSeen.IsZero() {
			firstEpoch = math.MaxInt64
		} else {
			firstEpoch = max(firstEpoch, traffic.EpochAt(activity.FirstSeen)+1)
		}
	}
	for _, entry := range entries {
		// The epochs that lack an exporter that was expected already are Missing.
		wasExpected := r.exporters[entry.Address] != nil && r.exporters[entry.Address].isExpected
		e := r.expectExporter(entry.Address)
		if e == nil {
			continue
		}
		if !wasExpected {
			expect(&e.activity)
		}
		for _, packed := range entry.Domains {
			if d := r.findDomain(e, domainID{uint16(packed >> 32), uint32(packed)}); d != nil {
				// Its first datagram precedes those of this data directory.
				d.IsExpected, d.FirstArrival = true, time.Unix(1, 0)
				expect(&d.activity)
			}
		}
	}
	r.isRestored, r.isStateChanged = true, true
	return firstEpoch, nil
}
