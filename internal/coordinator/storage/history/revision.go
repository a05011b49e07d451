package history

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// ReadMinuteRevision returns the sum of the revisions at which history has recorded the epochs of the minute
// with epoch, and its late summaries. Unlike the feed's, that sum does not fall when the cutoff passes the minute.
func ReadMinuteRevision(db pebble.Reader, epoch traffic.Epoch) (uint64, error) {
	minute := findPeriod(minuteLevel, epoch)
	periods := []period{minute.late(), minute}
	for epoch := minute.first; epoch < minute.end(); epoch++ {
		periods = append(periods, findPeriod(epochLevel, epoch))
	}
	revisions := make([]uint64, len(periods))
	var epochSum uint64
	for index, p := range periods {
		marker, err := readMarker(db, p)
		if err != nil {
			return 0, err
		}
		if revisions[index] = marker.GetRevision(); p.level == epochLevel {
			epochSum += revisions[index]
		}
	}
	// The minute is rolled up after its epochs are recorded, and outlasts them.
	return revisions[0] + max(revisions[1], epochSum), nil
}
