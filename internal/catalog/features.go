package catalog

// A feature version names the commands, records and tables that replicated state may hold. A
// coordinator misreads or stops at those of a later version, so a shard's version rises only once
// all its members support it, and the catalog's only once all shards have it.
// See journal/feature-version.md.
const (
	// FirstFeatureVersion is that of releases b89c8a0 and b365764, which store none.
	FirstFeatureVersion = 1
	// SecondFeatureVersion is that of release 2b44958.
	SecondFeatureVersion = 2
	// ThirdFeatureVersion is that of release 94e35a2e.
	ThirdFeatureVersion = 3
	// FourthFeatureVersion is that of release 069217c1.
	FourthFeatureVersion = 4
	// FifthFeatureVersion is that of this release.
	FifthFeatureVersion = 5
	// OldestServedFeatureVersion is the lowest at which a shard or a catalog takes any command but the one that raises it.
	// Only code that applies a stored command or change checks for a lower one.
	OldestServedFeatureVersion = ThirdFeatureVersion
	// FeatureVersion is the highest that this release supports. A check for one feature names that feature's version instead.
	FeatureVersion = FifthFeatureVersion
)

// FeatureVersion returns a version that every shard has reached.
func (c *Catalog) FeatureVersion() int { return max(c.featureVersion, FirstFeatureVersion) }
