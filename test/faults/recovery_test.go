//go:build linux

package faults

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// rollback is a restore or a forced recovery of a shard. It may lose the summaries that were stored from
// lossStart until restartedAt, and only answers after stoppedAt may lack them. An operator had confirmed the roster by confirmedAt.
type rollback struct {
	shard                                          int
	lossStart, stoppedAt, restartedAt, confirmedAt time.Time
}

// recoveryFaults need the sketchmon binary, and no other fault of their shard or change of the catalog at the same time.
var recoveryFaults = []fault{
	{"restore a backup", (*injector).restoreBackup},
	{"force a lagging coordinator", (*injector).forceLaggingMember},
	{"restore drill", (*injector).runRestoreDrill},
}

// runCommand runs sketchmon with a coordinator's file.
func (i *injector) runCommand(configFile string, arguments ...string) error {
	output, err := exec.CommandContext(i.t.Context(), i.sketchmonBinary, append(arguments, "--config", configFile)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("sketchmon %v: %w: %s", arguments, err, output)
	}
	return nil
}

func (i *injector) createBackup() (path string) {
	path = filepath.Join(i.t.TempDir(), "backup")
	i.requireNoError(waitUntil(func() error { return i.runCommand(i.chooseMember().configFile, "backup", path) }))
	return path
}

func (i *injector) restoreBackup() {
	lossStart := time.Now()
	path := i.createBackup()
	members := i.orderMembers()
	i.rollBackShard(lossStart, members, func() {
		i.removeData(members[0])
		i.requireNoError(i.runCommand(members[0].configFile, "restore", path, "--accept-data-loss"))
	})
}

// forceLaggingMember restarts the shard from a follower that has been cut off for over an epoch.
func (i *injector) forceLaggingMember() {
	// The loss starts after the follower's highest epoch. Just after a restore, that is still the backup's, and precedes lossStart.
	if _, err := i.waitForCompleteEpoch(); err != nil {
		i.addViolation(audit.Recovery, "before the follower is cut off: %v", err)
	}
	members := i.orderMembers()
	slices.Reverse(members)
	sleepUntilPhase(traffic.EpochDuration / 2)
	lossStart := time.Now().Add(-time.Second)
	lift := i.imposeConditions(&condition{From: members[0].Name, IsLossy: true}, &condition{To: members[0].Name, IsLossy: true})
	i.rollBackShard(lossStart, members, func() {
		lift()
		i.requireNoError(i.runCommand(members[0].configFile, "recover", "force", "--accept-data-loss"))
	})
}

// rollBackShard enrolls a late edge and lets it report, stops members, calls recoverFirst, and then follows
// docs/recovery.md. The enrollment is lost with the first shard's data, and the edge spools until it is repeated.
func (i *injector) rollBackShard(lossStart time.Time, members []*process, recoverFirst func()) {
	if i.shardCount > 1 {
		i.moveRegionsAndBack() // The rollback erases the shard's record of both moves.
	}
	lateIndex := i.edgeCount - i.lateEdgeCount + len(i.hosts) - hostCount
	edge := i.workload.Edges[lateIndex]
	enroll := func() (enrollment api.Enrollment) {
		i.repeatCall(func(ctx context.Context) error {
			enrollments, err := i.client.Enroll(ctx, []api.NewEdge{{Name: edge.Name, Region: edge.Region}}, i.hostConfig.CredentialDirectory)
			if err == nil {
				enrollment = enrollments[0]
			}
			return err
		})
		return enrollment
	}
	// The repeated enrollment may expect the edge from the start of the loss.
	change := catalogChange{value: edge.Region, start: time.Now(), firstEpoch: traffic.EpochAt(lossStart) - 1}
	enrollment := enroll()
	change.lastEpoch = enrollment.FirstEpoch
	i.recordRegion(lateIndex, change)
	i.startLateHost(lateIndex, enrollment.ID)
	time.Sleep(time.Until(enrollment.FirstEpoch.End().Add(2 * time.Second)))

	lost := rollback{shard: i.shard, lossStart: lossStart, stoppedAt: time.Now()}
	i.killProcesses(members...)
	recoverFirst()
	lost.restartedAt = time.Now().Add(time.Second) // an acknowledgement may still be on its way
	i.record.rollbacks = append(i.record.rollbacks, lost)
	startProcesses(members...)
	if _, err := i.client.Activate(i.t.Context(), i.shardCount); err != nil {
		i.addViolation(audit.Recovery, "shard %d was not activated: %v", i.shard, err)
	}
	i.waitForRecovery()
	sleepUntilPhase(2 * time.Second)
	if repeated := enroll(); repeated.ID != enrollment.ID {
		i.addViolation(audit.Recovery, "edge %s had the ID %d before the recovery, and has %d", edge.Name, enrollment.ID, repeated.ID)
	}
	i.repeatCall(func(ctx context.Context) error {
		// The lost enrollment is repeated with its date. Without a blind span, the checker can expect every earlier answer again.
		_, err := i.client.ConfirmRosterWithOptions(ctx, api.ConfirmationOptions{IsNothingLost: true})
		return err
	})
	i.record.rollbacks[len(i.record.rollbacks)-1].confirmedAt = time.Now()
}

// runRestoreDrill restores a backup onto a copy of a coordinator that has other ports, and runs it for an epoch.
func (i *injector) runRestoreDrill() {
	path, original := i.createBackup(), i.chooseMember()
	config, err := coordinator.LoadConfig(original.configFile)
	i.requireNoError(err)
	for _, listener := range []*coordinator.Listener{&config.API, &config.Ingest, &config.Peer} {
		*listener = coordinator.Listener{Listen: testkit.ReserveAddress(i.t)}
	}
	config.Peers = []string{config.Peer.Address()}
	config.DataDirectory = filepath.Join(i.t.TempDir(), "data")
	configFile := config.DataDirectory + ".yaml"
	i.requireNoError(configfile.Save(configFile, config))
	i.requireNoError(i.runCommand(configFile, "restore", path, "--accept-data-loss"))
	drill := i.newProcess("drill", config.DataDirectory, nil, i.sketchmonBinary, "coordinator", "--config", configFile)
	drill.start()
	defer killProcesses(drill)

	clientConfig := i.client.Config()
	clientConfig.URLs = []string{config.APIURL()}
	drillClient := i.newClient(clientConfig)
	if err := waitUntil(func() error { _, err := drillClient.Roster(i.t.Context()); return err }); err != nil {
		i.addViolation(audit.Recovery, "the restored copy does not answer: %v", err)
	}
	time.Sleep(traffic.EpochDuration)
	if _, err := i.waitForCompleteEpoch(); err != nil {
		i.addViolation(audit.Recovery, "beside a restored copy: %v", err)
	}
	i.waitForRecovery()
}
