package member

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
)

// FeatureVersionKey is the key in replica.Member.Metadata of the highest feature version that a member supports.
const FeatureVersionKey = "feature_version"

// CheckShardFeatures returns nil once this shard may replicate the commands of the given feature version.
func (m *Member) CheckShardFeatures(version int) error {
	if m.Store.State().FeatureVersion < version {
		return errortype.Errorf(errortype.ErrConflict, "this needs feature version %d: first upgrade every coordinator of shard %d", version, m.Shard)
	}
	return nil
}

// CheckClusterFeatures returns nil once the catalog may hold the changes of the given feature version.
func (m *Member) CheckClusterFeatures(version int) error {
	if m.Store.State().Catalog.FeatureVersion() < version {
		return errortype.Errorf(errortype.ErrConflict, "this needs feature version %d: first upgrade every coordinator of every shard", version)
	}
	return nil
}

// RaiseFeatureVersion raises this shard's version to the highest that all its members have published.
func (m *Member) RaiseFeatureVersion(ctx context.Context) error {
	if m.CheckShardFeatures(catalog.FeatureVersion) == nil {
		return nil
	}
	supported := []int{catalog.FeatureVersion}
	for _, member := range m.Node.Status().Members {
		version, _ := strconv.Atoi(member.Metadata[FeatureVersionKey]) // A release of the first feature version publishes none.
		supported = append(supported, version)
	}
	// A member that has no membership yet would otherwise decide alone.
	if version := slices.Min(supported); len(supported) > 1 && version > m.Store.State().FeatureVersion {
		return m.proposeAtAnyVersion(ctx, store.EncodeFeatureVersion(version))
	}
	return nil
}

// FindCommonFeatureVersion returns a version that every shard of current is known to have reached.
func (m *Member) FindCommonFeatureVersion(current *catalog.Catalog) int {
	common := m.Store.State().FeatureVersion
	for _, shard := range m.ListShards(current) {
		if shard.Number == m.Shard {
			continue
		}
		reached, _ := m.findReportedFeatureVersion(shard)
		common = min(common, reached)
	}
	return common
}

// findReportedFeatureVersion returns the highest version that a member of shard has reported, and whether any has replied.
func (m *Member) findReportedFeatureVersion(shard catalog.Shard) (version int, hasReport bool) {
	version = catalog.FirstFeatureVersion
	for _, member := range shard.Members {
		report, _ := m.FindRecentReport(member.Name) // A version never falls, so any age will do.
		version, hasReport = max(version, int(report.GetFeatureVersion())), hasReport || report.Report != nil
	}
	return version, hasReport
}

// checkShardServed fails if the shard with the given number is known to be below catalog.OldestServedFeatureVersion.
// A member of it may then run a release whose replies this one would misread.
func (m *Member) checkShardServed(number int) error {
	state := m.Store.State()
	if state.Catalog.FeatureVersion() >= catalog.OldestServedFeatureVersion {
		return nil
	}
	version, isKnown := state.FeatureVersion, true
	if number != m.Shard {
		version, isKnown = m.findReportedFeatureVersion(state.Catalog.Shard(number))
	}
	if isKnown && version < catalog.OldestServedFeatureVersion {
		return store.NewUnservedError(fmt.Sprint("shard ", number), version)
	}
	return nil
}
