package contract

import (
	"fmt"
	"sync"
	"time"
	_ "time/tzdata" // A host without a time zone database must accept the same names.
)

// zonesByName caches the results of time.LoadLocation, which parses the zone's rules on each call.
var zonesByName sync.Map

// LoadBillingZone returns the location that BillingTimeZone names.
func (c Contract) LoadBillingZone() (*time.Location, error) {
	if zone, exists := zonesByName.Load(c.BillingTimeZone); exists {
		return zone.(*time.Location), nil
	}
	zone, err := time.LoadLocation(c.BillingTimeZone)
	// "Local" could differ between coordinators.
	if err != nil || zone == time.Local {
		return nil, fmt.Errorf("billing_time_zone is %q, expected an IANA name such as UTC or Asia/Kolkata", c.BillingTimeZone)
	}
	zonesByName.Store(c.BillingTimeZone, zone)
	return zone, nil
}
