package credential

import (
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// removalFormat is the status message that a coordinator gives only to the credential of a removed edge.
	removalFormat = "the edge left or was removed %d ms ago, and its credential is revoked"
	// absenceFormat is the one for an ID that the roster lacks after a confirmed recovery.
	absenceFormat = "the edge is not in the roster: a recovery has lost it, or it ended over %d ms ago"
)

// Removal is a coordinator's statement that it has not expected an edge for Age.
type Removal struct {
	Age time.Duration
	// MayBeLost is set if a recovery may instead have lost the edge's enrollment.
	MayBeLost bool
}

// IsLoss reports whether the edge that began in firstEpoch is too recent to have ended as r states at now.
func (r Removal) IsLoss(firstEpoch traffic.Epoch, now time.Time) bool {
	return r.MayBeLost && now.Sub(firstEpoch.Start()) < r.Age
}

// FormatRemoval returns the status message for an edge that has not been expected for age.
func FormatRemoval(age time.Duration) string {
	return fmt.Sprintf(removalFormat, max(age, 0).Milliseconds())
}

// FormatAbsence is FormatRemoval for an edge that a recovery may instead have lost.
func FormatAbsence(age time.Duration) string { return fmt.Sprintf(absenceFormat, age.Milliseconds()) }

// ParseRemoval decodes a message from FormatRemoval or FormatAbsence.
func ParseRemoval(message string) (_ Removal, isRemoval bool) {
	for _, format := range []string{removalFormat, absenceFormat} {
		var milliseconds int64
		if _, err := fmt.Sscanf(message, format, &milliseconds); err == nil {
			return Removal{time.Duration(milliseconds) * time.Millisecond, format == absenceFormat}, true
		}
	}
	return Removal{}, false
}
