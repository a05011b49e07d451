package signature

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Route is the match of one BGP flow specification.
type Route struct {
	Destination netip.Prefix `json:"destination"`
	// Source is zero for every source.
	Source netip.Prefix `json:"source,omitzero"`
	// Conditions has the other components in the syntax of ExaBGP, such as "protocol [ udp ];".
	Conditions []string `json:"conditions"`
}

// ListComponents returns the statements of the route's match section.
func (r Route) ListComponents() []string {
	components := []string{"destination " + r.Destination.String() + ";"}
	if r.Source.IsValid() {
		components = append(components, "source "+r.Source.String()+";")
	}
	return append(components, r.Conditions...)
}

// ListProvedRoutes returns the routes that drop the packets of the terms that have matched a flood after since, or none unless the verdict is Attack.
func (s *Signature) ListProvedRoutes(direction traffic.Direction, since time.Time) (routes []Route) {
	for _, term := range s.Terms {
		if s.Verdict == Attack && term.FloodedUntil.After(since) {
			routes = append(routes, listRoutes(term.listRules(direction))...)
		}
	}
	return routes
}

// listRoutes returns a route for each pair of a source and a destination, since a flow specification has one of each.
func listRoutes(rules []rule) (routes []Route) {
	for _, r := range rules {
		var conditions []string
		addMatch := func(component string, values []string) {
			if len(values) > 0 {
				conditions = append(conditions, fmt.Sprintf("%s [ %s ];", component, strings.Join(values, " ")))
			}
		}
		protocolComponent, unspecified := "protocol", netip.IPv4Unspecified()
		if r.isIPv6 {
			protocolComponent, unspecified = "next-header", netip.IPv6Unspecified()
		}
		addMatch(protocolComponent, []string{r.formatProtocol()})
		addMatch("destination-port", formatRanges(r.destinationPorts, "=%d", ">=%d&<=%d"))
		addMatch("source-port", formatRanges(r.sourcePorts, "=%d", ">=%d&<=%d"))
		addMatch("tcp-flags", formatFlagSets(r.flags))
		addMatch("packet-length", formatRanges(r.lengths, "=%d", ">=%d&<=%d"))
		if r.isLaterFragment {
			addMatch("fragment", []string{"is-fragment"})
		}
		if r.sources == nil {
			r.sources = []netip.Prefix{{}}
		}
		if r.destinations == nil {
			r.destinations = []netip.Prefix{netip.PrefixFrom(unspecified, 0)}
		}
		for _, destination := range r.destinations {
			for _, source := range r.sources {
				routes = append(routes, Route{destination, source, conditions})
			}
		}
	}
	return routes
}

func writeFlowspec(text *strings.Builder, rules []rule, name string) {
	text.WriteString("flow {\n")
	for index, route := range listRoutes(rules) {
		fmt.Fprintf(text, "\troute %s_%d {\n\t\tmatch {\n\t\t\t%s\n\t\t}\n\t\tthen {\n\t\t\tdiscard;\n\t\t}\n\t}\n", name, index+1, strings.Join(route.ListComponents(), "\n\t\t\t"))
	}
	text.WriteString("}\n")
}

// formatFlagSets tests every flag of each set, since a flow specification has no test of equality for them.
func formatFlagSets(sets [][2]uint64) (texts []string) {
	for _, set := range sets {
		var tests []string
		for bit, name := range [...]string{"fin", "syn", "rst", "push", "ack", "urgent", "ece", "cwr"} {
			if set[0]>>bit&1 == 0 {
				name = "!" + name
			}
			tests = append(tests, name)
		}
		texts = append(texts, strings.Join(tests, "&"))
	}
	return texts
}
