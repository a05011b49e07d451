package history

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// A day holds every customer of every region between two midnights of the billing time zone, so that a regional
// bill can start and end there after the minutes and hours have expired. Each stored day starts where the
// previous one ends, and states its own end. So days never overlap, whatever the zone was when they were cut.
// See journal/billing-days.md.

// midnightStep divides every UTC offset and every transition of the time zones in use.
const midnightStep = traffic.Epoch(15 * time.Minute / traffic.EpochDuration)

// findCalendarDay returns the epochs that have the same date in zone as epoch. It compares dates, because a
// transition can skip or repeat 00:00. For example, America/Santiago has a day that starts at 01:00.
func findCalendarDay(zone *time.Location, epoch traffic.Epoch) Range {
	findDate := func(epoch traffic.Epoch) int { return epoch.Start().In(zone).YearDay() }
	date, first := findDate(epoch), epoch-epoch%midnightStep
	end := first
	for first > 0 && findDate(first-midnightStep) == date {
		first -= midnightStep
	}
	for findDate(end) == date {
		end += midnightStep
	}
	return Range{first, end - 1}
}

func newDay(first, end traffic.Epoch) period {
	return period{level: dayLevel, first: first, dayEpochCount: end - first}
}

// listDays returns the stored days that overlap epochs, in ascending order.
func listDays(db pebble.Reader, epochs Range) (days []period, err error) {
	// No day is twice as long as an ordinary one.
	lowest := period{level: dayLevel, first: max(0, epochs.First-2*traffic.EpochsPerDay)}
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{KeyPrefix, byte(dayLevel)}, UpperBound: []byte{KeyPrefix, byte(dayLevel) + 1}})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for ; iterator.SeekGE(lowest.buildMarkerKey()); lowest.first++ {
		if lowest.first = traffic.Epoch(binary.BigEndian.Uint64(iterator.Key()[2:])); lowest.first > epochs.Last {
			break
		}
		if len(iterator.Key()) > markerKeyBytes {
			continue // The day's marker is not written yet.
		}
		marker := &historypb.Marker{}
		if err := proto.Unmarshal(iterator.Value(), marker); err != nil {
			return nil, err
		}
		if day := newDay(lowest.first, traffic.Epoch(marker.GetEndEpoch())); day.end() > epochs.First {
			days = append(days, day)
		}
	}
	return days, nil
}

// listDayParts returns the hours of day, and its minutes that are in no such hour, from the one that holds firstEpoch on.
func listDayParts(day period, firstEpoch traffic.Epoch) (parts []period) {
	for epoch := day.first; epoch < day.end(); {
		part := findPeriod(hourLevel|day.level&lateFlag, epoch)
		if part.first < epoch || part.end() > day.end() {
			part = findPeriod(minuteLevel|day.level&lateFlag, epoch)
		}
		if epoch = part.end(); epoch > firstEpoch {
			parts = append(parts, part)
		}
	}
	return parts
}

// changeDayZone makes BillingZone that of the index, and deletes the days that can be cut again.
func (u *update) changeDayZone() error {
	days, err := listDays(u.db, Range{0, traffic.Epoch(u.index.GetNextDayEpoch())})
	if err != nil {
		return err
	}
	// This also deletes the tables of an interrupted roll-up, which may reach past the new midnight.
	first, retained := traffic.Epoch(u.index.GetNextDayEpoch()), readRetention(u.index)
	if index := slices.IndexFunc(days, func(day period) bool { return retained.findCut(day.first) == day.first }); index >= 0 {
		first = days[index].first
	}
	u.deleteDays(first)
	u.editIndex(func(index *historypb.Index) { index.DayZone = u.BillingZone.String() })
	return u.commit()
}

// findNextDay returns the day in zone that follows those of index.
func findNextDay(index *historypb.Index, zone *time.Location) period {
	first, retained := traffic.Epoch(index.GetNextDayEpoch()), readRetention(index)
	if first == 0 {
		first = retained.findCut(findCalendarDay(zone, traffic.Epoch(index.GetFirstEpoch())).First)
	}
	// A day whose midnight is within an hour that has lost its minutes ends where that hour starts.
	first = max(first, retained.findOldest(hourLevel))
	end := first
	for midnight := first; end <= first; end = retained.findCut(midnight) {
		midnight = findCalendarDay(zone, midnight).Last + 1
	}
	return newDay(first, end)
}

// recordDay records day, which is from findNextDay. Its minutes and hours must be rolled up.
func (u *update) recordDay(ctx context.Context, day period) error {
	if err := u.writeRollUp(ctx, day); err != nil {
		return err
	}
	u.editIndex(func(index *historypb.Index) { index.NextDayEpoch = int64(day.end()) })
	if parts, _, err := u.readParts(day.late()); err != nil {
		return err
	} else if len(parts) > 0 {
		u.markStale(day.late())
	}
	return u.commit()
}

// deleteDays deletes the days from first on, which are then recorded again. first is 0, or starts a day.
func (u *update) deleteDays(first traffic.Epoch) {
	for _, l := range []level{dayLevel, dayLevel | lateFlag} {
		u.command.deleteRange(period{level: l, first: first}.buildMarkerKey(), []byte{KeyPrefix, byte(l) + 1})
	}
	u.editIndex(func(index *historypb.Index) { index.NextDayEpoch = int64(first) })
	u.unlistStale(func(stale period) bool { return stale.level.base() == dayLevel && stale.first >= first })
}

// deleteEnclosingDay is deleteDays from the day of epoch, whose record changes.
func (u *update) deleteEnclosingDay(epoch traffic.Epoch) error {
	if epoch >= traffic.Epoch(u.index.GetNextDayEpoch()) {
		return nil
	}
	days, err := listDays(u.db, Range{epoch, epoch})
	var first traffic.Epoch
	if len(days) > 0 {
		first = days[0].first
	}
	u.deleteDays(first)
	return err
}

// markLateDaysStale lists the stored days that overlap hour, a late period that has been rolled up.
func (u *update) markLateDaysStale(hour period) error {
	days, err := listDays(u.db, Range{hour.first, hour.end() - 1})
	for _, day := range days {
		u.markStale(day.late())
	}
	return err
}

// selectDays returns the stored days that a range of a region's customers reads. If no shorter period continues from the
// end of the last one, it leaves out the days from the last start at which one does. firstEpoch is the first recorded one.
func selectDays(db pebble.Reader, epochs Range, firstEpoch traffic.Epoch) ([]period, error) {
	days, err := listDays(db, epochs)
	days = slices.DeleteFunc(days, func(day period) bool { return day.end() > epochs.Last+1 })
	if len(days) == 0 || days[len(days)-1].end() == epochs.Last+1 {
		return days, err
	}
	for count := len(days); count >= 0; count-- {
		cut := max(days[0].first, epochs.First, firstEpoch)
		if count > 0 {
			cut = days[count-1].end()
		}
		for _, shorter := range []period{findPeriod(hourLevel, cut), findPeriod(archiveLevel, cut), findPeriod(minuteLevel, cut)} {
			if marker, err := readMarker(db, shorter); err != nil || marker != nil && (shorter.first == cut || cut <= firstEpoch) {
				return days[:count], err
			}
		}
	}
	return days, nil
}

// findResumption returns the first epoch after epoch at which one of days, or a retained hour, starts.
func findResumption(days []period, epoch traffic.Epoch, retained retention) traffic.Epoch {
	resumption := max(findPeriod(hourLevel, epoch).end(), min(retained.findOldest(hourLevel), retained.findOldest(archiveLevel)))
	if index := slices.IndexFunc(days, func(day period) bool { return day.first > epoch }); index >= 0 {
		return min(resumption, days[index].first)
	}
	return resumption
}
