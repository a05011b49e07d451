package wait

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes limits the lines that wait for a destination that hangs.
	maxQueuedLogBytes = 1 << 20
	// A line waits logWriteTimeout for an idle destination, so that a crash right after it does not lose it.
	logWriteTimeout, logFlushTimeout = 50 * time.Millisecond, time.Second
)

// LogWriter keeps a log pipe that nobody reads from blocking the process. It queues lines in order, drops
// those beyond maxQueuedLogBytes, and later writes their number. It is safe for concurrent use.
type LogWriter struct {
	destination io.Writer

	mutex        sync.Mutex
	queued       []byte
	droppedCount int
	// draining is nil unless a goroutine writes to destination.
	draining *Call[struct{}]
}

// NewLogWriter returns a writer to destination.
func NewLogWriter(destination io.Writer) *LogWriter { return &LogWriter{destination: destination} }

// Write never fails. line should be one whole record.
func (w *LogWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if w.droppedCount > 0 || len(w.queued) >= maxQueuedLogBytes {
		w.droppedCount++
	} else {
		w.queued = append(w.queued, line...)
	}
	var started *Call[struct{}]
	if w.draining == nil {
		started = StartCall(w.drainQueue)
		w.draining = started
	}
	w.mutex.Unlock()
	if started != nil {
		_, _ = started.WaitFor(logWriteTimeout) // The line stays queued.
	}
	return len(line), nil
}

// Flush waits at most logFlushTimeout for the queued lines.
func (w *LogWriter) Flush() {
	w.mutex.Lock()
	draining := w.draining
	w.mutex.Unlock()
	if draining != nil {
		_, _ = draining.WaitFor(logFlushTimeout) // Nothing can report that the log hangs.
	}
}

func (w *LogWriter) drainQueue() (struct{}, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queued) > 0 {
		lines := w.queued
		if w.droppedCount > 0 {
			lines = fmt.Appendf(lines, "sketchmon: dropped %d lines of this log, because its output was blocked\n", w.droppedCount)
		}
		w.queued, w.droppedCount = nil, 0
		w.mutex.Unlock()
		_, _ = w.destination.Write(lines) // Nothing can report that the log fails.
		w.mutex.Lock()
	}
	w.draining = nil
	return struct{}{}, nil
}
