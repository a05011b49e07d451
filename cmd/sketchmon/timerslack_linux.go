package main

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// coordinatorTimerSlack is how late the kernel may end a sleep, by default 50 µs. While any goroutine runs, the Go runtime's
// monitor thread sleeps for 20 µs at a time, which took a tenth of a shard's CPU. See journal/wakeups.md.
const coordinatorTimerSlack = time.Millisecond

// init executes a coordinator's program again with coordinatorTimerSlack. A thread inherits its slack from its
// creator, and the monitor thread is created before any Go code runs. Functions named init run on the main thread.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "coordinator" || hasTimerSlack() {
		return
	}
	// A real-time policy or a seccomp filter can prevent these calls, which only costs CPU.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(coordinatorTimerSlack.Nanoseconds()), 0, 0, 0)
	if path, err := os.Executable(); err == nil && hasTimerSlack() {
		_ = syscall.Exec(path, os.Args, os.Environ())
	}
}

func hasTimerSlack() bool {
	nanoseconds, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(nanoseconds) >= coordinatorTimerSlack
}
