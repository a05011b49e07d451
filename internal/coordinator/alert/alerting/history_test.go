package alerting

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
)

// firingLog counts the records of the commands that it gets.
type firingLog struct {
	Log
	recordCount, maxCommandBytes int
}

func (l *firingLog) ProposeCommand(_ context.Context, command []byte) error {
	var batch store.FiringBatch
	err := json.Unmarshal(command[1:], &batch)
	l.recordCount, l.maxCommandBytes = l.recordCount+len(batch.Records), max(l.maxCommandBytes, len(command))
	return err
}

type fixedClock struct{ Clock }

func (fixedClock) ReadClock() time.Time { return time.Unix(1e9, 0) }

func TestFiringsAreSplitAmongCommands(t *testing.T) {
	alerts := make([]alert.Alert, 500)
	for index := range alerts {
		alerts[index] = alert.Alert{ID: fmt.Sprint(index), Labels: map[string]string{"link": strings.Repeat("&", 2000)}}
	}
	log := &firingLog{}
	err := firingHistory{clock: fixedClock{}, log: log}.StoreFirings(t.Context(), alerts, 1)
	if err != nil || log.recordCount != len(alerts) || log.maxCommandBytes > 2*firingCommandBytes {
		t.Errorf("%d of %d firings are stored by commands of up to %d bytes, %v", log.recordCount, len(alerts), log.maxCommandBytes, err)
	}
}
