package coordinator_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/control/catalogsync"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// The upload drops a customer, and so looks for its traffic. A host joins during that query.
func TestCustomerUploadDoesNotBlockJoins(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		node := startCluster(t, 0, 1).nodes[0]
		token := node.createJoinToken("fra", 1)
		must(node.client.SetCustomers(t.Context(), []byte("10.0.0.0/8,A\n")))
		node.stop()

		self := &member.Member{Store: store.New(0), Monitor: member.NewMonitor(firstEpoch.Start), Logger: slog.New(slog.DiscardHandler)}
		config := node.loadReplicaConfig()
		config.Logger = self.Logger
		self.Node = must(replica.Open(config, self.Store))
		defer self.Node.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var background sync.WaitGroup
		defer background.Wait()
		defer cancel()
		background.Go(func() { _ = self.Node.Run(ctx) })
		testkit.WaitUntil(t, func() error { _, err := self.ReadState(ctx); return err })

		var admin *catalogsync.Admin
		join := catalog.Join{JoinTokenHash: pki.HashToken(token.Token), Name: "host", TokenHash: pki.HashToken("host")}
		syncer := catalogsync.NewSyncer(catalogsync.Dependencies{
			Store: self.Store, Logger: self.Logger, Replica: self.Node, Clock: self, Log: self, Peers: self, Features: self, Activity: self,
		}, catalogsync.NewCustomerCache(self.Store))
		admin = catalogsync.NewAdmin(syncer, catalogsync.AdminDependencies{
			ReadAlerts: func(context.Context) (alert.State, error) { return alert.State{}, nil },
			Query: func(context.Context, query.Request) (*query.Answer, error) {
				joined := make(chan error, 1)
				background.Go(func() { _, err := admin.CommitJoin(ctx, join); joined <- err })
				select {
				case err := <-joined:
					return &query.Answer{}, err
				case <-time.After(testkit.WaitTimeout):
					return nil, context.DeadlineExceeded
				}
			},
		})
		_, err := admin.CommitCustomers(ctx, &peerpb.CustomersRequest{BaseVersion: self.Store.State().Catalog.Version(), Csv: []byte("10.0.0.0/8,B\n")})
		if current := self.Store.State().Catalog; err != nil || current.FindEdge("host") == nil || current.NewestSchema().Customers.CustomerCount != 2 {
			t.Errorf("the upload gives %v with the edges %v, expected the host and the new map", err, current.ListCurrentEdges(0))
		}
	})
}

func TestCustomerCountOmitsDroppedCustomers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startCluster(t, 0, 1).nodes[0].client
		must(client.SetCustomers(t.Context(), []byte("10.0.0.0/8,A\n")))
		change := must(client.SetCustomers(t.Context(), []byte("10.0.0.0/8,B\n")))
		if status := must(client.Status(t.Context())); change.CustomerCount != 1 || status.Customers.CustomerCount != 1 {
			t.Errorf("the upload counts %d customers and the status %d, expected 1", change.CustomerCount, status.Customers.CustomerCount)
		}
	})
}
