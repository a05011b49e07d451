package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// This file holds the operator's overrides. Each works on a stopped member's data.

// DataSummary describes a stopped member's data.
type DataSummary struct {
	Name string
	// LastIndex is the last log entry. Anything acknowledged after it is on other members only.
	Term, LastIndex uint64
	// OtherNames lists the other members.
	OtherNames []string
}

// Inspect reads the data in directory.
func Inspect(directory string) (summary DataSummary, err error) {
	err = editData(vfs.Default, directory, func(_ *disk, stored storedState) error {
		summary = DataSummary{Name: stored.identity.Name, Term: stored.log.hardState.term, LastIndex: stored.log.lastIndex()}
		for _, member := range stored.applied.Membership.Members {
			if member.Name != summary.Name {
				summary.OtherNames = append(summary.OtherNames, member.Name)
			}
		}
		return nil
	})
	return summary, err
}

// SkipProbe lets the member in directory start once without a reply from the named
// members. If its disk is older than its last acknowledgement, the commands that
// only it and those members had synced may be lost. Otherwise nothing is.
func SkipProbe(directory string, names []string) error {
	return skipProbe(vfs.Default, directory, names)
}

func skipProbe(fileSystem vfs.FS, path string, names []string) error {
	return editData(fileSystem, path, func(d *disk, stored storedState) error {
		for _, name := range names {
			if name == stored.identity.Name || findMember(stored.applied.Membership, name) == nil {
				return fmt.Errorf("%q is not another member of the group of %s", name, stored.identity.Name)
			}
		}
		stored.identity.SkippedNames = names
		return d.log.write(&logWrite{identity: stored.identity, hardState: stored.log.hardState})
	})
}

// ForceGroup makes the member in directory the only voter of a new generation of its
// group. Every command that is not in its log is lost. Once that generation is active and the other
// members have all stopped, each sets its data aside, and rejoins as an empty one.
func ForceGroup(directory string, now time.Time) error {
	return forceGroup(vfs.Default, directory, now)
}

func forceGroup(fileSystem vfs.FS, path string, now time.Time) error {
	return editData(fileSystem, path, func(d *disk, stored storedState) error { return d.startGeneration(stored, now, 0) })
}

// CreateGeneration is Restore for a state without keys. It starts a new group of members, which no member with earlier data joins.
func CreateGeneration(config Config, members []Member, now time.Time) error {
	membership := newMembership(members)
	if findMember(membership, config.Self.Name) == nil {
		return fmt.Errorf("the group has no member %q", config.Self.Name)
	}
	return createData(cmp.Or(config.FileSystem, vfs.Default), config.Directory, func(d *disk) error {
		identity := &replicapb.Identity{GroupId: newGroupID(), Name: config.Self.Name}
		return d.startFirstGeneration(identity, &replicapb.AppliedState{Position: firstPosition.encode(), Membership: membership}, now, 0)
	})
}

// startFirstGeneration is startGeneration for a disk that has the state applied, and no log.
func (d *disk) startFirstGeneration(identity *replicapb.Identity, applied *replicapb.AppliedState, now time.Time, backupNanoseconds int64) error {
	at := decodePosition(applied.Position)
	log := &logIndex{base: at, hardState: hardState{term: at.term, commit: at.index}}
	if err := d.log.write(&logWrite{hardState: log.hardState, base: &at}); err != nil {
		return err
	}
	return d.startGeneration(storedState{identity, log, applied}, now, backupNanoseconds)
}

// recoveryKey holds, in the state database, the new generation and the backup's Unix time in nanoseconds or 0.
// It tells the state machine, which may delete it, that commands may have been lost.
var recoveryKey = []byte("g")

// startGeneration numbers the generation by the time, so that two overrides differ
// and the later one wins. The term does too, so that it exceeds any term that the
// lost members reached, which clients may have seen.
func (d *disk) startGeneration(stored storedState, now time.Time, backupNanoseconds int64) error {
	identity := stored.identity
	state := stored.log.hardState
	if previous := identity.Generation; uint64(now.UnixNano()) > previous {
		identity.Generation = uint64(now.UnixNano())
	} else {
		// The clock is behind. Two restores of one backup must still differ, and leave room for the catalog's versions since that backup.
		identity.Generation = previous + uint64(time.Second) + uint64(now.Nanosecond())
	}
	identity.Membership = nil
	identity.SkippedNames = nil
	identity.OutlivedGenerations = nil
	state.term = max(state.term+1, uint64(now.Unix()))
	state.vote = raft.None
	// The index supersedes every membership that is still in the log.
	membership := proto.CloneOf(stored.applied.Membership)
	membership.Index = stored.log.lastIndex()
	membership.IsDrill = false
	for i, member := range membership.Members {
		member.Id = uint64(i + 1)
		member.IsVoter = member.Name == identity.Name
		member.Incarnation = 0
		if member.IsVoter {
			identity.Id = member.Id
		} else {
			identity.SkippedNames = append(identity.SkippedNames, member.Name)
		}
	}
	// This one write decides the override. A sole voter in the old generation would split the group, and a
	// generation without recoveryKey would count as activated.
	identity.UnfinishedOverride = &replicapb.UnfinishedOverride{Membership: membership, BackupUnixNanoseconds: backupNanoseconds}
	if err := d.log.write(&logWrite{identity: identity, hardState: state}); err != nil {
		return err
	}
	stored.log.hardState = state
	return d.finishOverride(stored)
}

// finishOverride writes the UnfinishedOverride of stored, if it has one, to the state. It can be repeated after a crash.
func (d *disk) finishOverride(stored storedState) error {
	override := stored.identity.GetUnfinishedOverride()
	if override == nil {
		return nil
	}
	batch := d.state.NewBatch()
	defer batch.Close()
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, stored.identity.Generation), uint64(override.BackupUnixNanoseconds))
	if err := batch.Set(recoveryKey, value, nil); err != nil {
		return err
	}
	stored.applied.Membership = override.Membership
	if err := commitState(batch, stored.applied); err != nil {
		return err
	}
	if err := d.flushState(d.ctx); err != nil {
		return err
	}
	stored.identity.UnfinishedOverride = nil
	return d.log.write(&logWrite{identity: stored.identity, hardState: stored.log.hardState})
}

// editData opens the data of a member that has received the state.
func editData(fileSystem vfs.FS, path string, edit func(*disk, storedState) error) error {
	if _, err := fileSystem.Stat(fileSystem.PathJoin(path, currentName)); err != nil {
		return fmt.Errorf("directory %s holds no data: %w", path, err)
	}
	directory, err := lockDirectory(fileSystem, path, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer directory.lock.Close()
	opened, stored, err := directory.open()
	if err != nil {
		return err
	}
	if stored.applied.Membership == nil {
		err = fmt.Errorf("directory %s holds no data: its member has not received a snapshot", path)
	} else {
		err = edit(opened, stored)
	}
	return errors.Join(err, opened.close())
}
