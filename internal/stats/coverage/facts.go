package coverage

import (
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Facts is everything from which the coverage of one answer follows.
type Facts struct {
	// Edge, else Region, else the fleet is the scope.
	Region, Edge string
	// First and Last are the epochs of the answer.
	First, Last traffic.Epoch
	Catalog     Catalog
	// Shards has every shard that owns an edge of the scope in one of the epochs, or that a host of the scope can join.
	Shards []Shard
}

// Catalog is what the catalog states about an answer, apart from its rosters.
type Catalog struct {
	// IsUnconfirmed is set if the catalog may lack a change that applies to the answer's epochs.
	IsUnconfirmed bool
	// Amendments has, for each edge, the epochs in which it is degraded with traffic.ReasonLateEvidence.
	Amendments traffic.EdgeSpans
	// FindName, if set, returns the name of an edge that a shard covers and its Expected lacks.
	FindName func(traffic.EdgeID) string
	// CustomerMaps and UnmappedCustomers are as in Coverage.
	CustomerMaps      []CustomerMap
	UnmappedCustomers []string
	// LoadReassignments, if set, returns the result of catalog.Catalog.ListReassignedIDs for the answer's epochs.
	LoadReassignments func() (ids *roaring.Bitmap, isComplete bool)
	// CustomerIDs, unless empty, has all the customers whose packets the answer counts. None is traffic.None.
	CustomerIDs []uint32
	// IsScopeTotal is set if the answer is only the total of its scope, which no map changes.
	IsScopeTotal bool
}

// isUnaffectedByMaps reports whether the answer counts all customers together, or only those that have the same packets under the maps that edges got late.
func (c *Catalog) isUnaffectedByMaps() bool {
	if c.LoadReassignments == nil || len(c.CustomerIDs) == 0 {
		return c.IsScopeTotal
	}
	ids, isComplete := c.LoadReassignments()
	return isComplete && !slices.ContainsFunc(c.CustomerIDs, ids.Contains)
}

// CustomerMap names a customer map, and the epoch from which it applies.
type CustomerMap struct {
	// Digest has 16 hexadecimal digits.
	Digest     string        `json:"digest"`
	FirstEpoch traffic.Epoch `json:"first_epoch"`
}

// FormatDigest returns a CustomerMap.Digest.
func FormatDigest(digest uint64) string { return fmt.Sprintf("%016x", digest) }

// Shard is what is known of one shard.
type Shard struct {
	Expected Expected
	// Counted is nil if the shard has given no counts, and Reason then says why.
	Counted *Counted
	Reason  traffic.Reason
	// Confirmation is nil if the shard has not replied.
	Confirmation *Confirmation
	// IsJoinable reports whether a host of region, or of any for "", can have presented a join token to the
	// shard by the given epoch. It may be nil if the shard has edges in the scope, since without a reply those are missing.
	IsJoinable func(region string, last traffic.Epoch) bool
}

// Confirmation is a shard's statement that it knows of no host that its roster lacks, apart from UnknownHosts.
type Confirmation struct {
	UnknownHosts []UnknownHost
	// Amendments has those that the shard knows for the answer's epochs, and that Catalog.Amendments may lack.
	Amendments traffic.EdgeSpans
}

// UnknownHost is a host that may have had traffic from First to Last, and that the roster lacks.
type UnknownHost struct {
	// An empty Region or Name stands for any.
	Region, Name string
	First, Last  traffic.Epoch
}

// IsRosterUnconfirmed reports whether the scope may have a host that no roster lists.
func (f *Facts) IsRosterUnconfirmed() bool {
	isInScope := func(host UnknownHost) bool {
		return host.First <= f.Last && f.First <= host.Last &&
			(f.Region == "" || host.Region == "" || host.Region == f.Region) && (f.Edge == "" || host.Name == "" || host.Name == f.Edge)
	}
	return f.Catalog.IsUnconfirmed || slices.ContainsFunc(f.Shards, func(shard Shard) bool {
		if shard.Confirmation == nil {
			return shard.IsJoinable != nil && shard.IsJoinable(f.Region, f.Last)
		}
		return slices.ContainsFunc(shard.Confirmation.UnknownHosts, isInScope)
	})
}
