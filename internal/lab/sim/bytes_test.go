package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newLengthTraceConfig returns 12 edges whose customers have only short, only medium or only long packets.
func newLengthTraceConfig(t *testing.T) Config {
	var rows strings.Builder
	for edge := range 12 {
		for customer := range 300 {
			fmt.Fprintf(&rows, "0,50000,e%d,r%d,10.0.%d.1,c%d,%d,%d,%d\n", edge, edge%2, customer%250, customer, customer+1,
				3_000_000/(customer+20), []int{64, 150, 600, 1514}[customer%4])
		}
	}
	config := newTraceConfig(t, rows.String(), 5)
	config.Contract.Fleet.MinShare, config.Contract.Region.MinShare = 0.003, 0.003
	return config
}

func TestByteTargetsAreMetForEveryPacketLength(t *testing.T) {
	t.Parallel()
	config := newLengthTraceConfig(t)
	config.Contract.Fleet.ByteError, config.Contract.Region.ByteError, config.Contract.Edge.ByteError = 0.05, 0.1, 0.25
	_, report := run(t, config)
	for _, epoch := range report.Epochs[2:] {
		for _, scope := range []string{"fleet", "region", "edge"} {
			if epoch.ByteTargetMetShare[scope] < 0.99 || epoch.SampledPackets > epoch.Packets/5 {
				t.Errorf("epoch %d samples %d of %d packets, and has the shares %v", epoch.Epoch, epoch.SampledPackets, epoch.Packets, epoch.ByteTargetMetShare)
			}
		}
	}
	if len(report.InvalidGroups) > 0 || len(report.CoverageByLength) < 3 {
		t.Errorf("the groups %v are invalid, and the lengths have %v", report.InvalidGroups, report.CoverageByLength)
	}
}

func TestWatchOfBytesIsMetFromItsThirdEpoch(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"c101", "c103"} {
		config := newLengthTraceConfig(t)
		config.Contract.Watches = []contract.Watch{{Dimension: traffic.Customer, Key: key, ByteError: 0.05}}
		_, report := run(t, config)
		accuracy := report.Allocation.Watches[0].Accuracy
		if report.Allocation.Watches[0].ExtraSampleRate == 0 || accuracy.PlannedByteError < 0.045 || accuracy.LimitedBy != "" {
			t.Errorf("the plan of the watch is %+v, expected extra samples for an error of about 0.05", report.Allocation.Watches[0])
		}
		for _, epoch := range report.Epochs[2:] {
			if epoch.ByteTargetMetShare["customer="+key] != 1 {
				t.Errorf("epoch %d misses the watch of %s", epoch.Epoch, key)
			}
		}
	}
}
