package join

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadHostSlew returns the sum of NTP's gradual corrections since the kernel booted. They apply to
// CLOCK_MONOTONIC as to the wall clock, and not to CLOCK_MONOTONIC_RAW. See clock_gettime(2).
func ReadHostSlew() time.Duration {
	var slewed, raw unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC, &slewed) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &raw) != nil {
		return 0
	}
	return time.Duration(slewed.Nano() - raw.Nano())
}
