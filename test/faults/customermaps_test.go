//go:build linux

package faults

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestCheckerMatchesEachCustomerMapWithItsSpool(t *testing.T) {
	listEvents := func(spool, customerMap string, missing traffic.Reason) []edgeEvent {
		return []edgeEvent{{Spool: spool, CustomerMap: customerMap}, {Spool: spool, Sent: &sentSummary{Missing: missing}}}
	}
	for name, test := range map[string]struct {
		events   []edgeEvent
		expected bool
	}{
		"an earlier map": {listEvents("edge", "4", ""), true},
		"the empty map":  {listEvents("edge", "0", ""), false},
		"a recount before the sending": {
			[]edgeEvent{{CustomerMap: "0"}, {RecountedMap: "4"}, {Time: time.Unix(1, 0), Sent: &sentSummary{}}}, true,
		},
		"a recount after the sending": {
			[]edgeEvent{{CustomerMap: "0"}, {Sent: &sentSummary{}}, {Time: time.Unix(1, 0), RecountedMap: "4"}}, false,
		},
		"a clone with the empty map": {
			append(listEvents("edge", "4", ""), listEvents("clone", "0", traffic.ReasonStartedMidEpoch)...), true,
		},
		"counts only under the empty map": {
			append(listEvents("edge", "4", traffic.ReasonStartedMidEpoch), listEvents("clone", "0", "")...), false,
		},
	} {
		if actual := (&summaryHistory{events: test.events}).hasCountsByCustomer(); actual != test.expected {
			t.Errorf("with %s, hasCountsByCustomer is %t, expected %t", name, actual, test.expected)
		}
	}
}
