package sflow

import "testing"

const testLAG, testUplink = 1001, 48

// Flow samples name the 4 members, and each interface is polled every 30 s at its own offset.
func TestListedLAGIsBoundedUntilItsMembersAreKnown(t *testing.T) {
	for name, test := range map[string]struct {
		// lagPackets is the growth of the LAG's counter with each datagram, or 0 if the LAG is not polled.
		lagPackets uint32
		expected   string
	}{
		"LAG is polled":         {4000, "uddcccccc"},
		"LAG is not polled":     {0, "uddcccccc"},
		"a member is unsampled": {8000, "udddddddd"},
	} {
		totals := replayEpochs(newTestReceiver(listExporter(ExporterConfig{Interfaces: []uint32{testLAG}})), 9,
			generateSeries(testAgent, 1, 0, 91, 0.1, func(i uint32) (samples [][]byte) {
				// Port 5 is no member.
				for port := uint32(1); port <= 5; port++ {
					samples = append(samples, buildSample(port, port, testUplink))
				}
				switch offset := i % 300; {
				case offset == 50 && test.lagPackets > 0:
					return append(samples, buildCounters(testLAG, test.lagPackets*i, 0, testLAG))
				case offset == 60:
					return append(samples, buildCounters(5, 1000*i, 0, 0))
				case offset%70 == 0 && offset > 0:
					return append(samples, buildCounters(offset/70, 1000*i, 0, testLAG))
				}
				return samples
			}))
		assertEpochs(t, name, totals, test.expected, 400_000)
		for epoch, actual := range totals {
			if actual.PacketCount > 400_000 || actual.PacketCount+actual.LostPackets < 400_000 {
				t.Errorf("%s: epoch %d has %+v, expected bounds that hold 400000 packets", name, epoch, actual)
			}
		}
	}
}

func TestUnpolledPortIsNoMemberAfterTimeout(t *testing.T) {
	totals := replayEpochs(newTestReceiver(listExporter(ExporterConfig{Interfaces: []uint32{testLAG}})), 8,
		generateSeries(testAgent, 1, 0, 81, 0.1, func(i uint32) [][]byte {
			return [][]byte{buildCounters(1, 1000*i, 0, testLAG), buildSample(1, 1, testUplink), buildSample(2, 2, testUplink)}
		}))
	assertEpochs(t, "unpolled", totals, "udddddcc", 100_000)
}

// Port 2 leaves the LAG after 15 s, and keeps its traffic.
func TestPortCountsOnlyWhileItIsAMember(t *testing.T) {
	encodeLAGSample := func(aggregator uint32) []byte {
		return encodeElement(2, encodeWords(1, 2, 1), encodeLAGRecord(aggregator))
	}
	for name, test := range map[string]struct {
		buildCounters   func(count uint32, isEarly bool) [][]byte
		expectedPackets uint64
	}{
		"record is omitted": {func(count uint32, isEarly bool) [][]byte {
			return [][]byte{buildCounters(2, count, 0, map[bool]uint32{true: testLAG}[isEarly])}
		}, 100_000},
		"record states 0": {func(count uint32, isEarly bool) [][]byte {
			return [][]byte{buildCounters(2, count, 0, 0), encodeLAGSample(map[bool]uint32{true: testLAG}[isEarly])}
		}, 100_000},
		"member has separate records": {func(count uint32, _ bool) [][]byte {
			return [][]byte{encodeLAGSample(testLAG), buildCounters(2, count, 0, 0)}
		}, 200_000},
	} {
		totals := replayEpochs(newTestReceiver(listExporter(ExporterConfig{Interfaces: []uint32{testLAG}})), 5,
			generateSeries(testAgent, 1, 0, 51, 0.1, func(i uint32) [][]byte {
				samples := [][]byte{buildSample(1, testLAG, testUplink), buildSample(2, 2, testUplink)}
				if i%50 == 0 {
					samples = append(append(samples, buildCounters(1, 1000*i, 0, testLAG)), test.buildCounters(1000*i, i < 150)...)
				}
				return samples
			}))
		assertEpochs(t, name, totals[1:], "cccc", test.expectedPackets)
	}
}
