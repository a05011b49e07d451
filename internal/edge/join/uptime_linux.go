package join

import (
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// cachedBootID is nil until readBootID has succeeded.
var cachedBootID atomic.Pointer[string]

func readBootID() (string, error) {
	if cachedBootID.Load() == nil {
		content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
		if err != nil {
			return "", err
		}
		cachedBootID.Store(new(strings.TrimSpace(string(content))))
	}
	return *cachedBootID.Load(), nil
}

// ReadHostUptime returns the time since the kernel booted, including suspensions. See clock_gettime(2) and random(4).
func ReadHostUptime() Uptime {
	var elapsed unix.Timespec
	bootID, err := readBootID()
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &elapsed) != nil {
		return ReadProcessUptime()
	}
	return Uptime{bootID, time.Duration(elapsed.Nano())}
}
