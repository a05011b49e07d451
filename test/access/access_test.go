// Package access_test checks named tokens and the audit log on a cluster in virtual time.
package access_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func createToken(t *testing.T, c *testcluster.Cluster, token api.NewToken) string {
	t.Helper()
	secret, err := c.Admin().CreateToken(t.Context(), token)
	testkit.RequireNoError(t, err)
	return secret
}

// expectStatus calls each of nodes with secret. An empty fragment expects no error.
func expectStatus(t *testing.T, nodes []*testcluster.Node, secret, fragment string) {
	t.Helper()
	for _, node := range nodes {
		if _, err := node.NewClient(secret).Status(t.Context()); (err == nil) != (fragment == "") || err != nil && !strings.Contains(err.Error(), fragment) {
			t.Errorf("%s gives the error %v, expected %q", node.Config.Name, err, fragment)
		}
	}
}

func TestEveryCoordinatorFollowsATokensLifetime(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2, MemberCount: 3})
		reader := createToken(t, c, api.NewToken{Name: "grafana", Role: api.RoleRead})
		brief := createToken(t, c, api.NewToken{Name: "brief", Role: api.RoleAdmin, ExpiresAt: time.Now().Add(20 * time.Second)})
		expectStatus(t, c.ListNodes(), reader, "")
		expectStatus(t, c.ListNodes(), brief, "")
		if _, err := c.Shards[1][0].NewClient(reader).ListTokens(t.Context()); err == nil || !strings.Contains(err.Error(), "has the role read") {
			t.Errorf("a read token lists the tokens with the error %v, expected a refusal", err)
		}
		if _, err := c.Admin().CreateToken(t.Context(), api.NewToken{Name: "grafana", Role: api.RoleAdmin}); !errors.Is(err, errortype.ErrConflict) {
			t.Errorf("a second token of one name gives %v, expected a conflict", err)
		}

		testkit.RequireNoError(t, c.Shards[1][1].NewClient(brief).RevokeToken(t.Context(), "grafana"))
		expectStatus(t, c.ListNodes(), reader, `token "grafana" is revoked`)
		replacement := createToken(t, c, api.NewToken{Name: "grafana", Role: api.RoleRead})
		time.Sleep(20 * time.Second)
		expectStatus(t, c.ListNodes(), brief, `token "brief" is expired`)

		// A member without a quorum still serves its status.
		c.StopShard(0)
		c.Shards[0][0].Start()
		time.Sleep(time.Second)
		expectStatus(t, c.Shards[0][:1], replacement, "")
		expectStatus(t, c.Shards[0][:1], reader, "is revoked")
	})
}

func TestRevocationFailsUntilEveryShardHasIt(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		secret := createToken(t, c, api.NewToken{Name: "leaked", Role: api.RoleRead})
		c.SetShardIsolated(1, true)
		if err := c.Admin().RevokeToken(t.Context(), "leaked"); err == nil || !strings.Contains(err.Error(), "a shard accepts the token") {
			t.Errorf("the revocation gives %v, expected an error that names the shard's state", err)
		}
		expectStatus(t, c.Shards[0], secret, "is revoked")
		c.SetShardIsolated(1, false)
		time.Sleep(15 * time.Second)
		testkit.RequireNoError(t, c.Admin().RevokeToken(t.Context(), "leaked"))
		expectStatus(t, c.ListNodes(), secret, "is revoked")
	})
}

func TestAuditLogNamesEachActorAndOutlastsARestore(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		_, err := c.Shards[1][0].TakeBackup()
		testkit.RequireNoError(t, err)
		backup, err := c.Shards[0][0].TakeBackup()
		testkit.RequireNoError(t, err)
		operator := c.Shards[1][0].NewClient(createToken(t, c, api.NewToken{Name: "opérateur", Role: api.RoleAdmin}))
		testkit.RequireNoError(t, c.NewHost("a").Enroll(api.NewEdge{Name: "a", Region: "ams", PeakPacketRate: 1000, Shard: new(1)}))
		_, err = operator.UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "a", PeakPacketRate: 2000}})
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, operator.RemoveEdges(t.Context(), []string{"a"}))

		// The first shard regains the later entries from the second.
		testkit.RequireNoError(t, c.RestoreShard(backup))
		c.StartShard(0)
		time.Sleep(5 * time.Second)
		testkit.RequireNoError(t, c.Activate(2))
		entries, err := operator.ListAuditEntries(t.Context(), 100)
		testkit.RequireNoError(t, err)
		var actual []string
		for _, entry := range slices.Backward(entries) {
			actual = append(actual, strings.Split(entry.Actor, " at ")[0]+": "+strings.Split(entry.Description, " at ")[0])
		}
		expected := []string{
			"certificate shard1-0: back up shard 1 from shard1-0",
			"certificate shard0-0: back up shard 0 from shard0-0",
			"shared admin token: create admin token opérateur",
			"shared admin token: enroll a in ams",
			"token opérateur: update a (peak 2000 packets/s)",
			"token opérateur: remove a",
			"token opérateur: end a",
			"shared admin token: activate shard 0",
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the audit log has\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
		}
		if page, err := operator.ListAuditEntries(t.Context(), 2); err != nil || !slices.Equal(page, entries[:2]) {
			t.Errorf("a limit of 2 gives %v and the error %v, expected the newest entries", page, err)
		}
	})
}

// A member that its shard has left behind can still reach the first shard, which commits what it forwards.
func TestLaggingMemberRefusesRevokedToken(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2, MemberCount: 3})
		secret := createToken(t, c, api.NewToken{Name: "former", Role: api.RoleAdmin})
		createToken(t, c, api.NewToken{Name: "grafana", Role: api.RoleRead})
		lagging := c.Shards[1][2]
		for _, node := range c.Shards[1][:2] {
			node.SetRouteBlocked(lagging, true)
			lagging.SetRouteBlocked(node, true)
		}
		time.Sleep(15 * time.Second)
		testkit.RequireNoError(t, c.Admin().RevokeToken(t.Context(), "former"))
		former := lagging.NewClient(secret)
		if entries, err := former.ListAuditEntries(t.Context(), 10); err == nil {
			t.Errorf("the revoked token has read %d audit entries, expected an error", len(entries))
		}
		_, creationErr := former.CreateToken(t.Context(), api.NewToken{Name: "successor", Role: api.RoleAdmin})
		revocationErr := former.RevokeToken(t.Context(), "grafana")
		entries, err := c.Admin().ListAuditEntries(t.Context(), 10)
		testkit.RequireNoError(t, err)
		if entries[0].Description != "revoke token former" {
			t.Errorf("the audit log has %+v after the errors %v and %v, expected no change by the revoked token", entries, creationErr, revocationErr)
		}
	})
}
