package router

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
)

// listLocalHosts returns the hosts that this coordinator knows and the catalog lacks.
func (r *Router) listLocalHosts() []api.UnenrolledHost {
	var hosts []api.UnenrolledHost
	for _, join := range r.store.State().ListPendingJoins() {
		hosts = append(hosts, api.UnenrolledHost{Name: join.Name, State: api.HostPending, Region: join.Region, JoinToken: join.JoinToken, FirstEpoch: join.FirstEpoch})
	}
	for _, host := range r.ingest.ListIgnoredHosts() {
		hosts = append(hosts, api.UnenrolledHost{Name: host.Name, State: api.HostIgnored, Cause: host.Cause})
	}
	return hosts
}

// listUnenrolledHosts returns the refused hosts of current, and the hosts that any coordinator has reported.
func (r *Router) listUnenrolledHosts(current *catalog.Catalog) (hosts []api.UnenrolledHost) {
	for _, edge := range current.ListRefusedHosts() {
		hosts = append(hosts, api.UnenrolledHost{
			Name: edge.Name, State: api.HostRefused, Cause: edge.Refusal.Cause,
			Region: edge.Region, JoinToken: edge.Refusal.JoinToken, FirstEpoch: edge.FirstEpoch,
		})
	}
	hosts = append(hosts, r.listLocalHosts()...)
	for _, report := range r.listRecentReports(current) {
		if encoded := report.GetUnenrolledHosts(); encoded != nil {
			reported, _ := peercall.UnenrolledHosts.Decode(encoded) // Status does without a malformed list.
			hosts = append(hosts, reported...)
		}
	}
	return limitHosts(hosts)
}

// limitHosts returns the first api.MaxListedHostCount distinct hosts of each state.
func limitHosts(hosts []api.UnenrolledHost) (limited []api.UnenrolledHost) {
	counts := map[string]int{}
	for _, host := range hosts {
		if counts[host.State] < api.MaxListedHostCount && !slices.Contains(limited, host) {
			counts[host.State]++
			limited = append(limited, host)
		}
	}
	return limited
}
