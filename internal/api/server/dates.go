package server

import (
	"context"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/api/stepexport"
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
	zone, err := s.loadBillingZone(ctx)
	if err != nil {
		return time.Time{}, err
	}
	return parseTime(name, stepexport.FindMidnight(date, zone).Format(time.RFC3339), now)
}

func (s *server) loadBillingZone(ctx context.Context) (*time.Location, error) {
	agreed, err := s.Backend.Contract(ctx)
	if err != nil {
		return nil, err
	}
	return agreed.LoadBillingZone()
}
