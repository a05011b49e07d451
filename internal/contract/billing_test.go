package contract

import (
	"strings"
	"testing"
)

func TestBillingTimeZoneMustBeAnIANAName(t *testing.T) {
	for name, expected := range map[string]string{"": "UTC", "UTC": "UTC", "Asia/Kolkata": "Asia/Kolkata", "Local": "", "+05:30": "", "Asia/Mumbai": ""} {
		c := Default()
		c.BillingTimeZone = name
		zone, err := c.LoadBillingZone()
		if expected != "" && (err != nil || zone.String() != expected) {
			t.Errorf("LoadBillingZone() of %q = %v, %v, expected %s", name, zone, err, expected)
		}
		if err := c.Validate(); (err != nil && strings.Contains(err.Error(), "billing_time_zone")) != (expected == "") {
			t.Errorf("Validate() of %q = %v", name, err)
		}
	}
}
