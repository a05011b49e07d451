package apitest

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// AlertStore is an alert.Store in memory.
type AlertStore struct {
	mutex sync.Mutex
	// Records is replaced by each write, so a copy is a backup.
	Records alert.Records
}

// LoadAlerts implements alert.Store.
func (s *AlertStore) LoadAlerts(context.Context) (alert.Records, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Records, nil
}

// StoreAlerts implements alert.Store.
func (s *AlertStore) StoreAlerts(_ context.Context, change alert.Records) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if change.Version != s.Records.Version+1 {
		return fmt.Errorf("%w: version %d follows version %d", errortype.ErrConflict, change.Version, s.Records.Version)
	}
	parts := map[string][]byte{}
	maps.Copy(parts, s.Records.Parts)
	maps.Copy(parts, change.Parts)
	maps.DeleteFunc(parts, func(_ string, data []byte) bool { return len(data) == 0 })
	s.Records = alert.Records{Version: change.Version, Head: change.Head, Parts: parts}
	return nil
}

// AlertCluster is the other dependencies of an alert.Manager. It pushes the default dimensions, and has no customer or late summary.
type AlertCluster struct {
	// FeatureVersion selects where the rules and the state are stored.
	FeatureVersion int
	Rules          catalog.AlertRules
	Edges          []catalog.Edge
	Recoveries     *catalog.Recoveries
	manager        *alert.Manager
}

// NewAlertManager returns a manager with an AlertCluster of the first feature version, an empty History and a clock that stays at the zero time.
func NewAlertManager(querier alert.Querier, store alert.Store) *alert.Manager {
	return new(AlertCluster).NewManager(querier, store)
}

// NewManager is NewAlertManager in c. The newest manager applies the changes of the rules.
func (c *AlertCluster) NewManager(querier alert.Querier, store alert.Store) *alert.Manager {
	c.manager = alert.NewManager(alert.Dependencies{
		Querier: querier, Store: store, Feed: c, Cluster: c, RuleLog: c, History: new(History),
		Dial: network.DialTCP, ReadClock: func() time.Time { return time.Time{} },
	})
	return c.manager
}

// ReadCatalog implements alert.Cluster.
func (c *AlertCluster) ReadCatalog() *catalog.Catalog {
	current := catalog.New()
	change := catalog.Change{Version: 1, FeatureVersion: c.FeatureVersion, Schema: &catalog.Schema{Dimensions: traffic.DefaultDimensions()}, AlertRules: &c.Rules, AddedEdges: c.Edges}
	change.Recoveries = c.Recoveries
	if err := current.Apply(change); err != nil {
		panic(err)
	}
	return current
}

// IdentifySender implements alert.Cluster.
func (*AlertCluster) IdentifySender() alert.Sender { return alert.Sender{} }

// LoadCustomers implements alert.Cluster.
func (*AlertCluster) LoadCustomers() (*customer.Map, error) { return nil, nil } //nolint:nilnil // A nil map is empty.

// DescribeMap implements alert.Cluster.
func (*AlertCluster) DescribeMap(schema catalog.Schema) catalog.CustomerMap { return schema.Customers }

// ListRevisions implements alert.Feed.
func (*AlertCluster) ListRevisions(context.Context, traffic.Epoch, traffic.Epoch) map[traffic.Epoch]alert.ShardRevisions {
	return nil
}

// ListMinutes implements alert.Feed.
func (*AlertCluster) ListMinutes() map[int]alert.ShardMinutes { return nil }

// SendChange implements alert.RuleLog.
func (c *AlertCluster) SendChange(ctx context.Context, change alert.ConfigChange) error {
	return c.manager.ApplyConfig(ctx, change)
}

// CommitRules implements alert.RuleLog.
func (c *AlertCluster) CommitRules(_ context.Context, prepare func(catalog.AlertRules) (catalog.AlertRules, error)) error {
	rules, err := prepare(c.Rules)
	if err == nil {
		c.Rules = rules
	}
	return err
}
