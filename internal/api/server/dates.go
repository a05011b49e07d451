package server

import (
	"context"
	"fmt"
	"time"
)

// parseQueryTime is parseTime that also accepts a date, such as 2026-12-01. That is the first
// instant of the day in the contract's billing time zone, at which bills are cut.
func (s *server) parseQueryTime(ctx context.Context, name, text string, now time.Time) (time.Time, error) {
	date, err := time.Parse(time.DateOnly, text)
	if err != nil {
		instant, err := parseTime(name, text, now)
		if err != nil {
			err = fmt.Errorf("%w; a date such as 2027-01-08 is accepted too", err)
		}
		return instant, err
	}
	agreed, err := s.Backend.Contract(ctx)
	if err != nil {
		return time.Time{}, err
	}
	zone, err := agreed.LoadBillingZone()
	if err != nil {
		return time.Time{}, err
	}
	// A change of daylight saving time can skip or repeat midnight, so the search starts before it.
	const maxTransition, offsetStep = 3 * time.Hour, 15 * time.Minute
	instant := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, zone).Add(-maxTransition)
	for instant.Format(time.DateOnly) < text {
		instant = instant.Add(offsetStep)
	}
	return parseTime(name, instant.UTC().Format(time.RFC3339), now)
}
