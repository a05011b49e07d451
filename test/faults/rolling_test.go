//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
)

// TestRollingUpgrade upgrades one coordinator at a time from the previous release, under load. One host's edges are
// upgraded first and one's last, and half of the edges keep that release.
func TestRollingUpgrade(t *testing.T) {
	runRollingUpgrade(t, previousReleaseCommit, catalog.ThirdFeatureVersion, errortype.ErrConflict)
}

// TestRollingUpgradeOfTheLatestRelease is TestRollingUpgrade from a release that has every feature of expectNewFeatures.
func TestRollingUpgradeOfTheLatestRelease(t *testing.T) {
	runRollingUpgrade(t, latestReleaseCommit, catalog.FourthFeatureVersion, nil)
}

// runRollingUpgrade expects featureErr from expectNewFeatures until the upgrade has finished.
func runRollingUpgrade(t *testing.T, commit string, releasedVersion int, featureErr error) {
	options := newUpgradeOptions(t, commit)
	options.hasAlerts = true
	result := runScripts(t, options, script{faults: slices.Concat(
		[]fault{{"upgrade a minority", func(i *injector) {
			i.upgradeHost(i.hosts[0])
			i.upgradeMembers(0, memberCount)
			i.runEpochWithLeaders(false)
			i.runEpochWithLeaders(true)
			i.expectNewFeatures(featureErr, i.members[0], i.members[memberCount])
		}}},
		findFaults(t, "replace the customer map"),
		[]fault{{"upgrade one shard", func(i *injector) {
			i.upgradeMembers(1, memberCount+1, memberCount+2)
			i.expectFeatureVersions(releasedVersion, catalog.FeatureVersion)
		}}},
		findFaults(t, "move an edge"),
		[]fault{{"finish the upgrade", func(i *injector) {
			sleepAcrossBoundary()
			i.expectFeatureVersions(releasedVersion, catalog.FeatureVersion)
			i.expectNewFeatures(featureErr, i.members[0], i.members[memberCount])
			i.moveRegionsAndBack()
			i.upgradeMembers(2)
			i.expectFeatureVersions(catalog.FeatureVersion, catalog.FeatureVersion)
			i.expectNewFeatures(nil, i.members[0])
			i.moveRegionsAndBack()
			i.upgradeHost(i.hosts[1])
			i.expectRefusedDowngrade(i.members[0])
			i.expectNoRepeatedFiring()
		}}},
		findFaults(t, "move an edge", "replace the customer map"),
	)})
	result.reportResult()
}

// expectNoRepeatedFiring fails if a firing has replaced an unresolved one with the same labels, as after a loss of the alerts' state.
func (i *injector) expectNoRepeatedFiring() {
	for _, f := range i.alerts.ListFirings() {
		if !f.IsActive && f.Resolution == "" {
			i.t.Errorf("another firing has replaced %+v, expected its resolution first", f)
		}
	}
}

// TestLateSummariesOfReleasedEdges cuts edges of the previous release off for longer than the retention.
// A coordinator of each shard then gets their late summaries in a snapshot.
func TestLateSummariesOfReleasedEdges(t *testing.T) {
	if *retention == 0 {
		t.Skip("the test needs -retention")
	}
	options := newUpgradeOptions(t, previousReleaseCommit)
	options.retention = *retention
	runScripts(t, options, script{faults: []fault{{"send late summaries", func(i *injector) {
		i.upgradeMembers(0, 1, 2, 3, 4, 5)
		i.expectFeatureVersions(catalog.FeatureVersion, catalog.FeatureVersion)
		lift := i.imposeConditions(&condition{From: i.hosts[0].Name, IsLossy: true})
		time.Sleep(i.retention + 40*time.Second)
		lift()
		lastEpoch, err := i.waitForCompleteEpoch()
		i.requireNoError(err)
		i.requireNoError(i.waitForDelivery(lastEpoch))
		for i.shard = range i.shardCount {
			i.injectFault(findFaults(t, "empty coordinator disk")[0])
		}
	}}}}).reportResult()
}

// upgradeMembers follows docs/deploy.md for the members with the given indexes.
func (i *injector) upgradeMembers(indexes ...int) {
	for _, index := range indexes {
		i.restartMember(i.members[index], func(m *member) { m.Arguments[0] = i.sketchmonBinary })
	}
}

// restartMember calls whileStopped between the stop and the start, and waits until every shard has three voters.
func (i *injector) restartMember(m *member, whileStopped func(*member)) {
	cluster.Stop(&m.Process)
	whileStopped(m)
	m.start()
	if err := waitUntil(func() error { return i.checkShards(func(api.ShardStatus) error { return nil }) }); err != nil {
		i.addViolation(audit.Recovery, "after restarting %s: %v", m.Name, err)
	}
}

// runEpochWithLeaders restarts leaders until each shard has one of the chosen version, and then waits for a boundary.
func (i *injector) runEpochWithLeaders(isUpgraded bool) {
	for i.shard = range i.shardCount {
		i.requireNoError(waitUntil(func() error {
			leader := i.members[slices.Index(listProcesses(i.members), i.orderMembers()[0])]
			if (leader.Arguments[0] == i.sketchmonBinary) == isUpgraded {
				return nil
			}
			i.restartMember(leader, func(*member) {})
			return fmt.Errorf("%s leads shard %d", leader.Name, i.shard)
		}))
	}
	i.shard = 0
	sleepAcrossBoundary()
}

func sleepAcrossBoundary() {
	sleepUntilPhase(-time.Second)
	sleepUntilPhase(2 * time.Second)
}

// expectFeatureVersions waits for the version of each shard. The catalog must have the lowest.
func (i *injector) expectFeatureVersions(expected ...int) {
	err := waitUntil(func() error {
		status, err := i.members[0].client.Status(i.t.Context())
		var actual []int
		for _, shard := range status.Shards {
			actual = append(actual, shard.FeatureVersion)
		}
		if err == nil && (!slices.Equal(actual, expected) || status.FeatureVersion != slices.Min(expected)) {
			err = fmt.Errorf("the shards have the feature versions %v and the catalog %d, expected %v", actual, status.FeatureVersion, expected)
		}
		return err
	})
	if err != nil {
		i.addViolation(audit.Recovery, "%v", err)
	}
}

// expectNewFeatures checks the result of a dry run of each change that the released version would store incompletely.
func (i *injector) expectNewFeatures(expected error, members ...*member) {
	edits := map[string]func(*contract.Contract){
		"billing_time_zone":           func(c *contract.Contract) { c.BillingTimeZone = "Europe/Amsterdam" },
		"budgets.fleet_summary_bytes": func(c *contract.Contract) { c.Budgets.FleetSummaryBytes = 64 << 20 },
		"budgets.byte_price":          func(c *contract.Contract) { c.Budgets.BytePrice = new(0.0) },
		"byte_error":                  func(c *contract.Contract) { c.Fleet.ByteError = 0.05 },
		"overrides": func(c *contract.Contract) {
			c.Overrides = []contract.Override{{Labels: map[string]string{"tier": "embedded"}}}
		},
	}
	for _, m := range members {
		errs := map[string]error{}
		for name, edit := range edits {
			_, errs[name] = m.client.EditContract(i.t.Context(), func(c *contract.Contract) error { edit(c); return nil }, true)
		}
		options := api.CustomerMapOptions{IsDryRun: true, IsConfirmed: true, Since: time.Now()}
		_, errs["since"] = m.client.ChangeCustomers(i.t.Context(), []byte("192.0.2.1,a"), options)
		for name, err := range errs {
			if !errors.Is(err, expected) || err != nil && !strings.Contains(err.Error(), "first upgrade every coordinator") {
				i.addViolation(audit.Recovery, "%s on %s gives the error %v, expected %v", name, m.Name, err, expected)
			}
		}
	}
}

// expectRefusedDowngrade checks that the released version exits at the data of m, and leaves it usable.
func (i *injector) expectRefusedDowngrade(m *member) {
	i.restartMember(m, func(m *member) {
		ctx, cancel := context.WithTimeout(i.t.Context(), 20*time.Second)
		defer cancel()
		output, err := exec.CommandContext(ctx, i.release.sketchmonBinary, m.Arguments[1:]...).CombinedOutput()
		if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || ctx.Err() != nil {
			i.addViolation(audit.Recovery, "the released version runs on upgraded data: %v: %s", err, output)
		}
	})
}
