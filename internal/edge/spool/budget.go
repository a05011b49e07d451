package spool

import "github.com/rivermark/sketchmon/internal/contract"

// A backlog has no limit of its own on a summary while it takes less than the spool's limit divided by unlimitedBacklogDivisor.
// The totals of interfaces can lower that, down to the limit divided by minUnlimitedDivisor.
const unlimitedBacklogDivisor, minUnlimitedDivisor = 2, 16

// The last part of the spool, its limit divided by reserveDivisor, is for the smallest summaries. By default it holds a day of those.
const reserveDivisor = 8

// ComputeByteLimit returns the size of the next summary at which a day's backlog fits the spool, and contract.MaxSummaryBytes
// while the backlog is small. The edge seals within it, so no stored summary ever changes. See journal/spool-capacity.md.
// The result is at least exactBytes, the size of what cannot be rounded, until the backlog reaches the spool's reserve.
func (s *Spool) ComputeByteLimit(exactBytes int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// While the newest summary is answered, the backlog does not grow, and live answers keep their accuracy.
	if len(s.entries) == 0 || s.entries[len(s.entries)-1].size == 0 {
		return contract.MaxSummaryBytes
	}
	var pendingBytes, pendingCount int64
	for index := range s.entries {
		size := s.entries[index].size
		pendingBytes, pendingCount = pendingBytes+size, pendingCount+min(size, 1)
	}
	unlimitedBytes := s.limitBytes / unlimitedBacklogDivisor
	// If a whole day can have exactBytes, the limit starts early enough for that.
	if s.limitBytes-MaxEpochCount*int64(exactBytes) >= s.limitBytes/minUnlimitedDivisor {
		unlimitedBytes = min(unlimitedBytes, s.limitBytes-(MaxEpochCount-pendingCount)*int64(exactBytes)-contract.MaxSummaryBytes)
	}
	if pendingBytes < max(unlimitedBytes, s.limitBytes/minUnlimitedDivisor) {
		return contract.MaxSummaryBytes
	}
	// Once the day is full, each summary displaces the oldest, and gets an equal share.
	byteLimit := min((s.limitBytes-pendingBytes)/max(MaxEpochCount-pendingCount, 1), s.limitBytes/MaxEpochCount)
	if pendingBytes < s.limitBytes-s.limitBytes/reserveDivisor {
		byteLimit = max(byteLimit, int64(exactBytes))
	}
	return int(min(max(byteLimit, contract.MinSummaryBytes), contract.MaxSummaryBytes))
}
