// Package bytebudget divides the fleet's uplink budget among the edges, and decides at each seal whether an edge's
// share applies. It does no I/O. docs/internals/uplink-budget.md describes the method.
package bytebudget

// AutomaticFactor is the ratio of the automatic budget to the fleet's usual bytes.
const AutomaticFactor = 1.5

// maxOwnFactor leaves room for the noise of a busy edge's summaries. The rest of the budget is divided equally,
// since a flood need not follow the usual load. It is at least minEqualShare of the budget.
const (
	maxOwnFactor = 1.1
	// minOwnFactor adds nothing, and differs from the 0 of an unknown share.
	minOwnFactor  = 1e-9
	minEqualShare = 0.25
)

// MinShareBytes is the least share of an edge. A header and the smallest tables take most of it.
const MinShareBytes = 1024

// Mode states when a Share applies.
type Mode uint8

// The values of Mode.
const (
	// ModeNone is in a built-in plan, and in the plans of a cluster in which a coordinator cannot read summary.Budget.
	ModeNone Mode = iota
	// ModeAutomatic limits only a summary whose keys show a flood, so the budget follows any other traffic.
	ModeAutomatic
	// ModeFlooded is the automatic budget while most edges are flooded. It also limits the others, whose summaries
	// grow because the fleet's sample budget leaves no variance for rounding.
	ModeFlooded
	// ModeFixed limits every summary.
	ModeFixed
)

// Share is the part of a plan that gives an edge OwnFactor times its usual bytes, plus EqualBytes.
type Share struct {
	Mode Mode
	// OwnFactor is 0 while the planner does not know the usual bytes. The edge then keeps its previous Share.
	OwnFactor, EqualBytes float64
	// AssumedBytes, unless 0, stands in for the usual bytes of an edge that starts during a flood.
	AssumedBytes float64
}

// Usage is what the newest summaries of some edges state about the budget. It counts each direction as an edge.
type Usage struct {
	// UsualBytes is the sum over the KnownCount edges that know theirs, of EdgeCount.
	UsualBytes, KnownCount, EdgeCount float64
	// LimitedCount is the number of edges whose share has raised a quantum. FloodedCount of those have the keys of a flood.
	LimitedCount, FloodedCount float64
	// NewestBytes is the size of the summaries, of which ContentBytes are key lists, which no share includes.
	NewestBytes, ContentBytes float64
}

// Add returns the usage of the union of two disjoint sets of edges.
func (u Usage) Add(other Usage) Usage {
	return Usage{
		UsualBytes: u.UsualBytes + other.UsualBytes, KnownCount: u.KnownCount + other.KnownCount, EdgeCount: u.EdgeCount + other.EdgeCount,
		LimitedCount: u.LimitedCount + other.LimitedCount, FloodedCount: u.FloodedCount + other.FloodedCount, NewestBytes: u.NewestBytes + other.NewestBytes, ContentBytes: u.ContentBytes + other.ContentBytes,
	}
}

// ComputeMeanBytes returns the mean of the known usual bytes, or 0.
func (u Usage) ComputeMeanBytes() float64 { return u.UsualBytes / max(u.KnownCount, 1) }

// DivideAutomatic returns the Share that gives the edges of u AutomaticFactor times their usual bytes.
func DivideAutomatic(u Usage) Share {
	if u.KnownCount == 0 {
		return Share{Mode: ModeAutomatic}
	}
	share := Share{Mode: ModeAutomatic, OwnFactor: maxOwnFactor, EqualBytes: (AutomaticFactor - maxOwnFactor) * u.ComputeMeanBytes()}
	if 2*u.FloodedCount > u.EdgeCount {
		share.Mode = ModeFlooded
	}
	return share
}

// DivideFixed returns the Share that gives the edges of u budgetBytes.
func DivideFixed(u Usage, budgetBytes float64) Share {
	budgetBytes -= min(u.ContentBytes, budgetBytes/2)
	// An edge may know usual bytes that the planner has yet to see.
	if u.KnownCount == 0 {
		return Share{Mode: ModeFixed, OwnFactor: minOwnFactor, EqualBytes: budgetBytes / max(u.EdgeCount, 1)}
	}
	usualBytes := u.ComputeMeanBytes() * u.EdgeCount
	ownFactor := min(maxOwnFactor, (1-minEqualShare)*budgetBytes/max(usualBytes, 1))
	return Share{Mode: ModeFixed, OwnFactor: ownFactor, EqualBytes: (budgetBytes - ownFactor*usualBytes) / max(u.EdgeCount, 1)}
}

// ComputeTotalBytes returns the sum of the shares of the edges of u, and of their key lists.
func (s Share) ComputeTotalBytes(u Usage) float64 {
	return s.OwnFactor*u.UsualBytes + s.EqualBytes*u.EdgeCount + u.ContentBytes
}

// heavyEntryBytes is the room for each heavy key beyond the usual ones, such as those of a crowd that arrives during a
// flood. Each added customer has it too, so that a flood across many idle customers leaves them their quantum.
const heavyEntryBytes = 6

// ComputeLimit returns the summary.Budget.LimitBytes of an epoch with the given keys, or 0 for no limit.
func (s Share) ComputeLimit(usual Profile, keys KeyCounts) int {
	if s.Mode == ModeNone || s.OwnFactor == 0 {
		return 0
	}
	byteCount := s.OwnFactor*usual.Bytes + s.EqualBytes
	if s.Mode != ModeFixed {
		if usual.Bytes == 0 && s.AssumedBytes == 0 || s.Mode == ModeAutomatic && !keys.IsFlood(usual.KeyCounts) {
			return 0
		}
		if usual.Bytes == 0 {
			byteCount += s.OwnFactor * s.AssumedBytes
		}
		byteCount += heavyEntryBytes * (keys.countAddedHeavyKeys(usual.KeyCounts) + max(keys.Customers-usual.Customers, 0))
	}
	return int(min(max(byteCount, MinShareBytes), 1<<30))
}
