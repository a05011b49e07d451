package script

import (
	"net/netip"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
)

// This file holds the commands that inject faults and recover from them. NODES stands for
// "shard=N [member=N]", which selects all members by default, or for "drill=NAME".

// ListSelectedNodes returns the coordinators that the line selects. Without an argument, those are of shard 0.
func (s *Scenario) ListSelectedNodes(line *Line) []*testcluster.Node {
	if name := line.Text("drill", ""); name != "" {
		return []*testcluster.Node{findNamed(line, "drill", s.drills, name)}
	}
	nodes := s.Shards[line.Int("shard", 0)]
	if member := line.Int("member", -1); member >= 0 {
		return nodes[member : member+1]
	}
	return nodes
}

func (s *Scenario) applyToNodes(line *Line, apply func(*testcluster.Node)) (string, error) {
	for _, n := range s.ListSelectedNodes(line) {
		apply(n)
	}
	return "", nil
}

// startProcesses is "start HOST" or "start NODES [wait=DURATION]". By default, coordinators get 5 s for their election.
func startProcesses(s *Scenario, line *Line) (string, error) {
	if line.HasSubject() {
		s.findHost(line).Start()
		return "", nil
	}
	defer time.Sleep(line.Duration("wait", 5*time.Second))
	return s.applyToNodes(line, (*testcluster.Node).Start)
}

// stopProcesses is "stop HOST" or "stop NODES". A host's traffic continues.
func stopProcesses(s *Scenario, line *Line) (string, error) {
	if line.HasSubject() {
		s.findHost(line).Stop()
		return "", nil
	}
	return s.applyToNodes(line, (*testcluster.Node).Stop)
}

// crashProcesses is "crash HOST", which ends its traffic and its edge, or "crash NODES", which cuts their power.
func crashProcesses(s *Scenario, line *Line) (string, error) {
	if line.HasSubject() {
		s.findHost(line).endTraffic()
		return stopProcesses(s, line)
	}
	return s.applyToNodes(line, (*testcluster.Node).CutPower)
}

// eraseDisks is "erase NODES". It stops them.
func eraseDisks(s *Scenario, line *Line) (string, error) {
	return s.applyToNodes(line, (*testcluster.Node).EraseDisk)
}

// isolate is "isolate HOST" from all coordinators, "isolate shard=N" from the other shards, or
// "isolate shard=N member=N" from all other coordinators.
func isolate(s *Scenario, line *Line) (string, error) { return s.setIsolated(line, true) }

// heal takes the arguments of isolate, and undoes it.
func heal(s *Scenario, line *Line) (string, error) { return s.setIsolated(line, false) }

func (s *Scenario) setIsolated(line *Line, isIsolated bool) (string, error) {
	switch {
	case line.HasSubject():
		s.findHost(line).SetCutOff(isIsolated)
	case line.HasArg("member"):
		n := s.ListSelectedNodes(line)[0]
		for _, other := range s.ListNodes() {
			n.SetRouteBlocked(other, isIsolated && other != n)
			other.SetRouteBlocked(n, isIsolated && other != n)
		}
	default:
		s.SetShardIsolated(line.Int("shard", 0), isIsolated)
	}
	return "", nil
}

// setClock is "set-clock HOST offset=DURATION" or "set-clock NODES offset=DURATION".
func setClock(s *Scenario, line *Line) (string, error) {
	if line.HasSubject() {
		s.findHost(line).SetClockOffset(line.Duration("offset", 0))
		return "", nil
	}
	return s.applyToNodes(line, func(n *testcluster.Node) { n.SetClockOffset(line.Duration("offset", 0)) })
}

// takeBackup is "backup NAME NODES", on the first of them.
func takeBackup(s *Scenario, line *Line) (_ string, err error) {
	s.backups[line.Subject()], err = s.ListSelectedNodes(line)[0].TakeBackup()
	return "", err
}

// restoreBackup is "restore NAME [member=N]". It erases the backup's shard, or only that member, and starts nothing.
func restoreBackup(s *Scenario, line *Line) (string, error) {
	backup := findNamed(line, "backup", s.backups, line.Subject())
	if member := line.Int("member", -1); member >= 0 {
		return "", s.Shards[backup.Shard][member].Restore(backup)
	}
	return "", s.RestoreShard(backup)
}

// forceMember is "force NODES [after=DURATION]", on the first of them, which it leaves stopped. DURATION counts from now.
func forceMember(s *Scenario, line *Line) (string, error) {
	return "", s.ListSelectedNodes(line)[0].Force(time.Now().Add(line.Duration("after", 0)))
}

// startDrill is "drill NAME". It starts a copy of that backup on a further machine, which "drill=NAME" selects.
func startDrill(s *Scenario, line *Line) (_ string, err error) {
	s.drills[line.Subject()], err = s.StartDrill(findNamed(line, "backup", s.backups, line.Subject()))
	time.Sleep(5 * time.Second)
	return "", err
}

// createEmpty is "empty shard=N [source=N | list-members]". It erases the shard, which learns its members from the shard
// source or from the command, and starts nothing.
func createEmpty(s *Scenario, line *Line) (string, error) {
	_, _ = eraseDisks(s, line) // never fails
	if line.Flag("list-members") {
		return "", s.ListSelectedNodes(line)[0].CreateEmptyWithMembers()
	}
	return "", s.ListSelectedNodes(line)[0].CreateEmpty(line.Int("source", 0))
}

// activateShards is "activate [shards=N] [drill=NAME]". With a drill, the client knows only that coordinator.
func activateShards(s *Scenario, line *Line) (string, error) {
	var nodes []*testcluster.Node
	if line.HasArg("drill") {
		nodes = s.ListSelectedNodes(line)
	}
	return "", s.Activate(line.Int("shards", len(s.Shards)), nodes...)
}

// confirmRoster is "confirm [ignore-unknown] [nothing-lost]".
func confirmRoster(s *Scenario, line *Line) (string, error) {
	options := api.ConfirmationOptions{IgnoresUnknown: line.Flag("ignore-unknown"), IsNothingLost: line.Flag("nothing-lost")}
	_, err := s.Admin().ConfirmRosterWithOptions(s.T.Context(), options)
	return "", err
}

// relocateNodes is "relocate NODES". It stops them, and gives them ingest addresses that no edge has.
func relocateNodes(s *Scenario, line *Line) (string, error) {
	return s.applyToNodes(line, func(n *testcluster.Node) {
		n.Stop()
		address := netip.MustParseAddrPort(n.Config.Ingest.Listen)
		n.Config.Ingest.Listen = netip.AddrPortFrom(address.Addr(), address.Port()+100).String()
	})
}
