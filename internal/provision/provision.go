// Package provision creates a cluster's certificates, tokens, configuration files
// and first data directories.
package provision

import (
	"errors"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Node describes one coordinator.
type Node struct {
	Name              string
	Ingest, Peer, API coordinator.Listener
}

// Options describes a new cluster.
type Options struct {
	// Directory receives the cluster's files. It must be absent or empty.
	Directory string
	// Shards lists the coordinators of each shard, normally three each.
	Shards     [][]Node
	Contract   contract.Contract
	Sketch     traffic.SketchKind
	Dimensions []traffic.Dimension
	// AnonymousReads and Retention are copied to each coordinator.Config.
	AnonymousReads bool
	Retention      time.Duration
}

// Cluster locates the files that Create wrote.
type Cluster struct {
	// AuthorityFile is the certificate with which clients verify coordinators.
	AuthorityFile  string
	ReadTokenFile  string
	AdminTokenFile string
	Coordinators   []Coordinator
}

// Coordinator locates one coordinator's self-contained directory.
type Coordinator struct {
	Name  string
	Shard int
	// ConfigFile is the argument of "sketchmon coordinator --config".
	ConfigFile string
	APIURL     string
}

// Create writes a new cluster with an empty roster. Edges and customers are added
// through the admin API.
func Create(Options) (Cluster, error) {
	return Cluster{}, errors.ErrUnsupported
}
