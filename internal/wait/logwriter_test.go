package wait

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestLogWriterQueuesAndThenDropsLinesWhileItsPipeHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w, start := NewLogWriter(pipe), time.Now()
		const lineBytes, droppedCount = 1 << 10, 7
		var expected strings.Builder
		for index := range 1 + maxQueuedLogBytes/lineBytes + droppedCount {
			line := fmt.Sprintf("%0*d\n", lineBytes-1, index)
			if _, _ = io.WriteString(w, line); index <= maxQueuedLogBytes/lineBytes {
				expected.WriteString(line)
			}
		}
		if w.Flush(); time.Since(start) != logWriteTimeout+logFlushTimeout {
			t.Errorf("the lines and the flush took %v, expected one timeout of each", time.Since(start))
		}
		reading := StartCall(func() ([]byte, error) { return io.ReadAll(reader) })
		w.Flush()
		_, _ = io.WriteString(w, "last\n")
		_ = pipe.Close()
		expected.WriteString("sketchmon: dropped 7 lines of this log, because its output was blocked\nlast\n")
		if actual, err := reading.Wait(t.Context()); string(actual) != expected.String() {
			t.Errorf("the log has %d bytes, %v, expected %d", len(actual), err, expected.Len())
		}
	})
}
