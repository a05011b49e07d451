package traffic

import (
	"fmt"
	"time"
)

// MaxExportDelay limits the time from a packet to the export of its flow that an exporter or a layer can declare.
const MaxExportDelay = 2 * time.Minute

// CheckMaxDelay returns an error unless delay is a valid max_delay. 0 is that of inputs which count no flows.
func CheckMaxDelay(delay time.Duration) error {
	if delay < 0 || delay > MaxExportDelay || delay%time.Second != 0 {
		return fmt.Errorf("max_delay is %s; expected whole seconds, at most %s", delay, MaxExportDelay)
	}
	return nil
}
