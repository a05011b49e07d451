package sflow

// reorderWindow is the number of datagrams by which one may be late, or be repeated.
const reorderWindow = 64

// maxWrappedGap is the longest advance to a low number that is a gap across the wraparound. A longer one is a restart.
// A restart that close to the wraparound is rare, and to take it for a gap only widens the bounds.
const maxWrappedGap = 1 << 20

// sequenceTracker classifies one exporter's datagrams by their sequence numbers, which wrap around.
type sequenceTracker struct {
	isStarted bool
	highest   uint32
	// window holds the datagrams up to highest, indexed by sequence number modulo reorderWindow.
	window [reorderWindow]struct {
		state sequenceState
		// digest tells a duplicate from a restarted exporter's use of the same number.
		digest uint64
	}
}

type sequenceState uint8

const (
	// sequenceUnseen marks the numbers before the first datagram, which are not loss.
	sequenceUnseen sequenceState = iota
	sequenceSkipped
	sequenceReceived
)

// arrival is the classification of a datagram.
type arrival struct {
	// skippedCount is the number of datagrams that should have preceded it, and have not.
	skippedCount uint32
	// isLate is set if the datagram was in an earlier skippedCount.
	isLate bool
	// isFirst is set if the datagram continues no earlier sequence.
	isFirst bool
}

// isDuplicate reports whether the tracker has recently observed the same datagram.
func (t *sequenceTracker) isDuplicate(sequence uint32, digest uint64) bool {
	entry := &t.window[sequence%reorderWindow]
	return entry.state == sequenceReceived && entry.digest == digest
}

// isUsed reports whether the window has a datagram with that number.
func (t *sequenceTracker) isUsed(sequence uint32) bool {
	return t.highest-sequence < reorderWindow && t.window[sequence%reorderWindow].state == sequenceReceived
}

// isBeforeWindow reports whether sequence precedes the window, and is too high to follow a restart.
func (t *sequenceTracker) isBeforeWindow(sequence uint32) bool {
	return t.isStarted && int32(sequence-t.highest) <= -reorderWindow && sequence >= reorderWindow
}

// isNear reports whether sequence is an unused number within reorderWindow of the highest.
func (t *sequenceTracker) isNear(sequence uint32) bool {
	advance := int32(sequence - t.highest)
	isUnused := advance > 0 || t.window[sequence%reorderWindow].state != sequenceReceived
	return t.isStarted && advance > -reorderWindow && advance <= reorderWindow && isUnused
}

// measureDistance returns how far sequence is from the number that the tracker expects next.
func (t *sequenceTracker) measureDistance(sequence uint32) uint32 {
	return min(sequence-t.highest-1, t.highest+1-sequence)
}

// observe adds a datagram that is no duplicate.
func (t *sequenceTracker) observe(sequence uint32, digest uint64) (result arrival) {
	entry := &t.window[sequence%reorderWindow]
	advance := int32(sequence - t.highest)
	isInWindow := advance <= 0 && advance > -reorderWindow
	switch {
	case !t.isStarted:
		t.isStarted = true
		t.highest = sequence
		result.isFirst = true
	case isInWindow && entry.state != sequenceReceived:
		result.isLate = entry.state == sequenceSkipped
	case advance <= 0 || advance > maxWrappedGap && sequence < reorderWindow:
		// The exporter restarted, and numbers its datagrams from 1 again.
		*t = sequenceTracker{isStarted: true, highest: sequence}
		result.isFirst = true
		if sequence > 0 && sequence < reorderWindow {
			result.skippedCount = sequence - 1
		}
	default:
		t.highest = sequence
		result.skippedCount = uint32(advance - 1)
	}
	for distance := range min(result.skippedCount, reorderWindow) {
		t.window[(sequence-1-distance)%reorderWindow].state = sequenceSkipped
	}
	entry.state = sequenceReceived
	entry.digest = digest
	return result
}
