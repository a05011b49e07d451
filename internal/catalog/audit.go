package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxDescribedNameCount limits the names of one kind in an AuditEntry.
const maxDescribedNameCount = 20

// AuditEntry states who has made a change, and when. It is part of that change, so no change is committed without it.
type AuditEntry struct {
	Time time.Time `json:"time"`
	// Actor is empty if the cluster has made the change by itself, or for a host that joins or leaves.
	Actor       string `json:"actor,omitempty"`
	Description string `json:"description"`
}

// DescribeChange returns what change does to c, in an operator's terms. It is
// empty for a step that only prepares another change, and holds no secret.
func (c *Catalog) DescribeChange(change Change) string {
	var d description
	nameEdge := func(id traffic.EdgeID) string {
		if edge := c.Edge(id); edge != nil {
			return edge.Name
		}
		return fmt.Sprint(idSeparator, uint32(id))
	}
	addList(&d, "enroll", change.AddedEdges, func(edge Edge) string { return edge.Name + " in " + edge.Region })
	d.addIf(change.UsedJoinToken != "", "use join token "+change.UsedJoinToken)
	addList(&d, "update", change.UpdatedEdges, c.describeUpdate)
	addList(&d, "remove", change.RemovedEdges, nameEdge)
	addList(&d, "void the join receipt of", slices.Sorted(maps.Keys(change.ReceiptEpochs)), func(name string) string { return name })
	addList(&d, "end", change.Departures, func(end Departure) string { return nameEdge(end.Edge) + " at " + formatStart(end.EndEpoch) })
	addList(&d, "start", change.Arrivals, func(start Arrival) string { return nameEdge(start.Edge) + " at " + formatStart(start.FirstEpoch) })
	addList(&d, "move", change.Moves, func(move Move) string { return fmt.Sprintf("%s to shard %d", move.Region, move.To) })
	addList(&d, "label", change.Labels, func(set LabelSet) string { return fmt.Sprintf("%s [%s]", set.LabelTarget, set.Labels) })
	addList(&d, "add relay", change.AddedRelays, func(relay Relay) string {
		return fmt.Sprintf("%s in %s at %s", relay.Name, relay.Region, relay.Address)
	})
	addList(&d, "remove relay", change.RemovedRelays, func(name string) string { return name })
	addList(&d, "register shard", change.Shards, func(shard Shard) string { return fmt.Sprint(shard.Number) })
	for _, token := range change.JoinTokens {
		previous, exists := c.JoinToken(token.Name)
		d.addIf(!exists, "create join token "+token.Name)
		d.addIf(token.IsRevoked && (!previous.IsRevoked || token.IsLeaked() != previous.IsLeaked()), "revoke join token "+token.Name)
	}
	for _, token := range change.APITokens {
		if _, exists := c.FindAPIToken(token.TokenHash); exists && token.RevokedAt.IsZero() {
			continue
		}
		d.addIf(token.RevokedAt.IsZero() && token.IsAdmin, "create admin token "+token.Name)
		d.addIf(token.RevokedAt.IsZero() && !token.IsAdmin && token.Customer == "", "create read token "+token.Name)
		d.addIf(token.RevokedAt.IsZero() && token.Customer != "", "create token "+token.Name+" for customer "+token.Customer)
		d.addIf(!token.RevokedAt.IsZero(), "revoke token "+token.Name)
	}
	d.addIf(change.Contract != nil, "set the contract")
	if change.Schema != nil {
		d.addIf(true, fmt.Sprintf("set the customer map %016x", change.Schema.Customers.Digest))
	}
	d.addIf(change.AlertRules != nil, "set the alert rules")
	if change.Activation != nil {
		addList(&d, "activate shard", change.Activation.Shards, func(shard ShardActivation) string { return fmt.Sprint(shard.Shard) })
	}
	d.addIf(change.Confirmation != nil, "confirm the roster")
	d.addIf(change.FeatureVersion > c.FeatureVersion(), fmt.Sprint("raise the feature version to ", change.FeatureVersion))
	return strings.Join(d, "; ")
}

func (c *Catalog) describeUpdate(updated Edge) string {
	previous := c.Edge(updated.ID)
	if previous == nil {
		return updated.Name // Apply refuses the change.
	}
	var d description
	d.addIf(updated.Region != previous.Region, "region "+updated.Region)
	d.addIf(updated.Directions != previous.Directions, "directions")
	d.addIf(updated.PeakPacketRate != previous.PeakPacketRate, fmt.Sprintf("peak %g packets/s", updated.PeakPacketRate))
	d.addIf(string(updated.TokenHash) != string(previous.TokenHash), "credential")
	return fmt.Sprintf("%s (%s)", previous.Name, strings.Join(d, ", "))
}

// description is a list of clauses.
type description []string

func (d *description) addIf(isIncluded bool, clause string) {
	if isIncluded {
		*d = append(*d, clause)
	}
}

// addList adds a clause such as "remove a, b and 3 more", unless elements is empty.
func addList[Element any](d *description, verb string, elements []Element, describe func(Element) string) {
	var names []string
	for _, element := range elements[:min(len(elements), maxDescribedNameCount)] {
		names = append(names, describe(element))
	}
	clause := verb + " " + strings.Join(names, ", ")
	if len(elements) > len(names) {
		clause += fmt.Sprintf(" and %d more", len(elements)-len(names))
	}
	d.addIf(len(elements) > 0, clause)
}
