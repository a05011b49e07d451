package agent

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge"
)

// timerSlack is how late the kernel may end a thread's sleep. It does not apply to an epochTimer.
const timerSlack = 5 * time.Millisecond

// reduceWakeups sets config.Sleep, config.Wake, config.Dial and the process's timer slack. The caller closes the result after edge.Run.
func reduceWakeups(config *edge.Config) (io.Closer, error) {
	timer, err := newEpochTimer()
	if err != nil {
		return nil, err
	}
	config.Sleep = timer.sleep
	config.Wake = timer.wake
	config.Dial = dialRawConn
	relaxTimers()
	return timer.file, nil
}

// relaxTimers slows the runtime's monitor thread, which otherwise polls every 20 µs from a
// system call until the process is idle. That thread starts before main, so it cannot inherit
// the setting. A build with cgo cannot reach other threads, and keeps its slack.
func relaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// epochTimer is a timerfd in the runtime's poller. Its expiry wakes one thread once, whereas
// a runtime timer also wakes the monitor thread. See journal/quiet-edge.md.
type epochTimer struct {
	file   *os.File
	poller syscall.RawConn
	// watchedContext is the last context of sleep. Its end makes the timer expire.
	watchedContext context.Context
	// isWakePending is set from wake until the end of a sleep.
	isWakePending atomic.Bool
}

func newEpochTimer() (*epochTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the epoch timer: %w", err)
	}
	t := &epochTimer{file: os.NewFile(uintptr(descriptor), "epoch timer")}
	t.poller, _ = t.file.SyscallConn()        // It fails only on a nil file.
	armTimer(uintptr(descriptor), time.Now()) // From now on it records a setting of the clock.
	return t, nil
}

// sleep implements edge.Config.Sleep, for one goroutine.
func (t *epochTimer) sleep(ctx context.Context, duration time.Duration) bool {
	deadline := time.Now().Add(duration)
	if ctx != t.watchedContext {
		t.watchedContext = ctx
		context.AfterFunc(ctx, t.expire)
	}
	// Read waits for an expiry each time the function returns false. It fails only after close.
	_ = t.poller.Read(func(descriptor uintptr) bool {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		// The other checks follow armTimer, which may have replaced the effect of expire.
		return armTimer(descriptor, time.Now().Add(remaining)) || t.isWakePending.Load() || ctx.Err() != nil
	})
	t.isWakePending.Store(false)
	return ctx.Err() == nil
}

// wake implements edge.Config.Wake.
func (t *epochTimer) wake() {
	t.isWakePending.Store(true)
	t.expire()
}

func (t *epochTimer) expire() {
	_ = t.poller.Control(func(descriptor uintptr) { armTimer(descriptor, time.Unix(0, 1)) }) // It fails only after close.
}

// armTimer makes the timer expire at deadline, or when the wall clock is set. It reports whether that was
// set since the last call. It cannot block, and a raw system call leaves the monitor thread asleep.
func armTimer(descriptor uintptr, deadline time.Time) (wasClockSet bool) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(deadline.UnixNano())}
	const flags = unix.TFD_TIMER_ABSTIME | unix.TFD_TIMER_CANCEL_ON_SET
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, flags, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno == unix.ECANCELED
}
