package mitigation

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var startTime = time.Date(2027, 3, 6, 12, 0, 0, 0, time.UTC)

func newTable() *table {
	own, _ := ParsePrefixes([]string{"198.51.100.0/24", "2001:db8::/32"})
	return &table{policy: Policy{OwnPrefixes: own, MaxRouteCount: 4, Hold: 10 * time.Minute}, holds: map[string]hold{}}
}

// newState has an NTP reflection on each of destinations.
func newState(now time.Time, destinations ...string) alert.State {
	state := alert.State{Config: alert.Config{Rules: []alert.Rule{{Name: "Flood", Dimension: traffic.DstAddr, Announce: true}}}}
	for index, destination := range destinations {
		term := signature.Term{
			Match: map[traffic.Dimension][]string{traffic.Protocol: {"udp"}, traffic.SrcPort: {"123"}, traffic.DstAddr: strings.Fields(destination)}, FloodedUntil: now,
		}
		state.Alerts = append(state.Alerts, alert.Alert{
			Rule: "Flood", Key: destination, Epoch: traffic.EpochAt(now) - 1, Thresholds: alert.Thresholds{Above: 10, ClearBelow: 10}, Lower: float64(100 + index),
			Evidence: &evidence.Evidence{Signature: &signature.Signature{Verdict: signature.Attack, Summary: "NTP", Terms: []signature.Term{term}}},
		})
	}
	return state
}

func setSources(state alert.State, sources ...string) {
	state.Alerts[0].Evidence.Signature.Terms[0].Match[traffic.SrcPrefix] = sources
}

func TestOnlyAProvedCurrentFloodOnOwnPrefixesIsAnnounced(t *testing.T) {
	for name, test := range map[string]struct {
		destination, refusal string
		change               func(*alert.State)
	}{
		"no opt-in":    {change: func(s *alert.State) { s.Rules[0].Announce = false }},
		"resolved":     {change: func(s *alert.State) { s.Alerts[0].ResolvedAt = startTime }},
		"late":         {change: func(s *alert.State) { s.Alerts[0].NoticedAt = startTime }},
		"missing edge": {change: func(s *alert.State) { s.Alerts[0].Lower = 1 }},
		"no evidence":  {change: func(s *alert.State) { s.Alerts[0].Evidence = nil }},
		"stale":        {change: func(s *alert.State) { s.Alerts[0].Epoch -= 7 }, refusal: "from this host's clock"},
		"ended flood": {
			change: func(s *alert.State) {
				s.Alerts[0].Evidence.Signature.Terms[0].FloodedUntil = startTime.Add(-maxProofAge)
			}, refusal: "no evidence of the last",
		},
		"unproved":       {change: func(s *alert.State) { s.Alerts[0].Evidence.Signature.Verdict = signature.Unproved }, refusal: "verdict is unproved"},
		"allowed source": {change: func(s *alert.State) { setSources(*s, "192.0.2.0/24") }, refusal: "is allowed"},
		"foreign":        {destination: "203.0.113.1", refusal: "outside the own prefixes"},
		"wider":          {destination: "198.51.100.0/23", refusal: "outside the own prefixes"},
		"no destination": {destination: " ", refusal: "has no destination"},
	} {
		routes, state := newTable(), newState(startTime, "198.51.100.1")
		routes.policy.AllowedSources = []netip.Prefix{netip.MustParsePrefix("192.0.0.0/16")}
		if test.change != nil {
			test.change(&state)
		} else {
			state = newState(startTime, test.destination)
		}
		refusals := routes.applyAlerts(state, startTime)
		if actual := routes.collectRoutes(startTime); len(actual) > 0 || !strings.Contains(fmt.Sprint(refusals), test.refusal) {
			t.Errorf("%s: the routes are %v and the refusals %q, expected no route and %q", name, actual, refusals, test.refusal)
		}
	}
}

func TestAllowedSourceIsAcceptedForLongerThanItsRouteDiscards(t *testing.T) {
	routes, state := newTable(), newState(startTime, "198.51.100.1")
	routes.policy.AllowedSources, _ = ParsePrefixes([]string{"192.0.2.7", "10.0.0.0/8", "2001:db8:1::/48"})
	setSources(state, "192.0.2.0/24")
	routes.applyAlerts(state, startTime)
	const accept = "flow route { match { destination 198.51.100.1/32; source 192.0.2.7/32; protocol [ udp ]; source-port [ =123 ]; } then { accept; } }"
	const discard = "flow route { match { destination 198.51.100.1/32; source 192.0.2.0/24; protocol [ udp ]; source-port [ =123 ]; } then { discard; } }"
	announced := routes.collectRoutes(startTime)
	actual, expected := append(listCommands(nil, announced), listCommands(announced, nil)...), []string{"announce " + accept, "announce " + discard, "withdraw " + discard, "withdraw " + accept}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("the commands are %q, expected %q", actual, expected)
	}
}

func TestLimitAdmitsTheLargestFloodsAndEvictsNone(t *testing.T) {
	routes := newTable()
	routes.policy.MaxRouteCount, routes.policy.AllowedSources = 5, []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	routes.applyAlerts(newState(startTime, "198.51.100.1"), startTime)
	refusals := routes.applyAlerts(newState(startTime, "198.51.100.2", "198.51.100.3"), startTime)
	actual := routes.collectRoutes(startTime)
	if text := fmt.Sprint(actual); len(actual) != 4 || strings.Contains(text, "100.2/") || len(refusals) != 1 {
		t.Errorf("the routes are %s and the refusals %q, expected two for each of 198.51.100.1 and 198.51.100.3", text, refusals)
	}
	routes.policy.MaxRouteCount = 3
	if routes.dropHolds(startTime); len(routes.collectRoutes(startTime)) != 2 {
		t.Errorf("the routes under a lower limit are %v, expected 2", routes.collectRoutes(startTime))
	}
}

func TestFloodThatItsFilterHidesIsHeldTwiceAsLongEachTime(t *testing.T) {
	routes := newTable()
	var minutes []int
	var announcedAt time.Time
	for now, wasAnnounced := startTime, false; now.Sub(startTime) < 12*time.Hour; now = now.Add(traffic.EpochDuration) {
		state := newState(now)
		// The flood lasts 7 hours, and another begins after 11.
		if age := now.Sub(startTime); !wasAnnounced && (age < 7*time.Hour || age == 11*time.Hour) {
			state, announcedAt = newState(now, "198.51.100.1"), now
		}
		routes.applyAlerts(state, now)
		routes.dropHolds(now)
		isAnnounced := len(routes.collectRoutes(now)) > 0
		if wasAnnounced && !isAnnounced {
			minutes = append(minutes, int(now.Sub(announcedAt).Minutes()))
		}
		wasAnnounced = isAnnounced
	}
	if expected := []int{10, 20, 40, 80, 160, 160, 10}; !slices.Equal(minutes, expected) {
		t.Errorf("the holds have lasted %d minutes, expected %d", minutes, expected)
	}
}

func TestHoldEndsAfterAClockStepAndWithItsOptIn(t *testing.T) {
	routes, earlier := newTable(), startTime.Add(-24*time.Hour)
	routes.applyAlerts(newState(startTime, "2001:db8::1"), startTime)
	routes.dropHolds(earlier)
	if len(routes.collectRoutes(earlier)) != 1 || len(routes.collectRoutes(earlier.Add(routes.policy.Hold))) != 0 {
		t.Errorf("the holds after the clock was set back are %v, expected one that ends within %s", routes.holds, routes.policy.Hold)
	}
	if routes.applyAlerts(alert.State{}, earlier); len(routes.collectRoutes(earlier)) != 0 {
		t.Errorf("the holds without their rule are %v, expected none", routes.holds)
	}
}

func TestAmbiguousPrefixIsRefused(t *testing.T) {
	for text, expected := range map[string]string{"198.51.100.1/24": "host bits", "::ffff:192.0.2.1": "IPv4-mapped", "": "not an address", "fe80::1%eth0": "not an address"} {
		if _, err := ParsePrefixes([]string{text}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("ParsePrefixes(%q) = %v, expected %q", text, err, expected)
		}
	}
}
