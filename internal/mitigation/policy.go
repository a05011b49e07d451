// Package mitigation announces the proved filter rules of firing alerts as BGP flow specifications, through
// ExaBGP, and withdraws them. journal/alert-announcements.md gives the reasons for its safeguards.
package mitigation

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/signature"
)

// The limits of a Policy.
const (
	minHold, maxHold = 5 * time.Second, 24 * time.Hour
	routeCountLimit  = 10_000
)

// Policy is the operator's limits on announcements.
type Policy struct {
	// OwnPrefixes contain the destination of every route.
	OwnPrefixes []netip.Prefix
	// AllowedSources are dropped by no route.
	AllowedSources []netip.Prefix
	// MaxRouteCount includes the routes that accept AllowedSources.
	MaxRouteCount int
	// Hold is how long a route outlasts the last proof of its flood.
	Hold time.Duration
}

// Validate names the first invalid value.
func (p Policy) Validate() error {
	switch {
	case p.Hold < minHold || p.Hold > maxHold:
		return fmt.Errorf("the hold is %s, outside [%s, %s]", p.Hold, minHold, maxHold)
	case p.MaxRouteCount < 1 || p.MaxRouteCount > routeCountLimit:
		return fmt.Errorf("the limit of routes is %d, outside [1, %d]", p.MaxRouteCount, routeCountLimit)
	}
	return nil
}

// ParsePrefixes takes an address for the prefix of only itself.
func ParsePrefixes(texts []string) (prefixes []netip.Prefix, _ error) {
	for _, text := range texts {
		prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
		if address, addressErr := netip.ParseAddr(strings.TrimSpace(text)); addressErr == nil && address.Zone() == "" {
			prefix, err = netip.PrefixFrom(address, address.BitLen()), nil
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("%q is not an address or a prefix", text)
		case prefix.Addr().Is4In6():
			return nil, fmt.Errorf("%q is IPv4-mapped; write it as IPv4", text)
		case prefix != prefix.Masked():
			return nil, fmt.Errorf("%q has host bits; write %s or %s", text, prefix.Masked(), prefix.Addr())
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

func containsPrefix(outer, inner netip.Prefix) bool {
	return outer.Bits() <= inner.Bits() && outer.Contains(inner.Addr())
}

// checkRoute returns why route must not be announced.
func (p Policy) checkRoute(route signature.Route) error {
	switch {
	case route.Destination.Bits() <= 0:
		return errors.New("its rule has no destination; alert on a customer or an address")
	case !slices.ContainsFunc(p.OwnPrefixes, func(own netip.Prefix) bool { return containsPrefix(own, route.Destination) }):
		return fmt.Errorf("the destination %s is outside the own prefixes", route.Destination)
	case route.Source.IsValid() && slices.ContainsFunc(p.AllowedSources, func(allowed netip.Prefix) bool { return containsPrefix(allowed, route.Source) }):
		return fmt.Errorf("the source %s is allowed", route.Source)
	}
	return nil
}

// The actions of routes, in the order in which they are announced.
const acceptAction, discardAction = "accept", "discard"

// formatRoutes returns a route that accepts each allowed source that route matches, and then the one that discards. RFC 8955,
// section 5.1, gives the former precedence, since they have the same destination and a more specific source.
func (p Policy) formatRoutes(route signature.Route) (texts []string) {
	for _, allowed := range p.AllowedSources {
		if allowed.Addr().Is4() == route.Destination.Addr().Is4() && (!route.Source.IsValid() || containsPrefix(route.Source, allowed)) {
			texts = append(texts, formatRoute(signature.Route{Destination: route.Destination, Source: allowed, Conditions: route.Conditions}, acceptAction))
		}
	}
	return append(texts, formatRoute(route, discardAction))
}

func formatRoute(route signature.Route, action string) string {
	return fmt.Sprintf("flow route { match { %s } then { %s; } }", strings.Join(route.ListComponents(), " "), action)
}
