package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// Bootstrap creates a new group: it writes the data of members[i] to directories[i].
// writeState, which may be nil, is called once to write the state machine's first keys.
func Bootstrap(members []Member, directories []string, writeState func(*pebble.Batch) error) error {
	return bootstrap(vfs.Default, members, directories, writeState)
}

// BootstrapFirstMember is Bootstrap with data only for members[0]. That is the sole voter until the others have joined with empty directories.
func BootstrapFirstMember(members []Member, directory string, writeState func(*pebble.Batch) error) error {
	return createGroup(vfs.Default, members, []string{directory}, writeState)
}

// HasData reports whether the data directory at path has a replica. It takes no lock.
func HasData(path string) (bool, error) {
	hasData, err := (&directory{fs: vfs.Default, path: path}).hasData()
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return hasData, err
}

// DeleteEmptyData removes the data at path if its stopped member has not received its first snapshot. That member is at
// most a learner, and joins again like one with a new disk. It leaves any other data, also data that it cannot open.
func DeleteEmptyData(path string) error {
	directory, err := lockDirectory(vfs.Default, path, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer directory.lock.Close()
	opened, stored, err := directory.open()
	if err != nil {
		return nil // The member's start reports the error, or sets the data aside.
	}
	if err := opened.close(); err != nil || stored.applied.Membership != nil {
		return err
	}
	// The rename is atomic, and the next creation deletes the staged directory.
	if err := directory.fs.RemoveAll(directory.join(stagingName)); err != nil {
		return err
	}
	return directory.rename(currentName, stagingName)
}

func bootstrap(fileSystem vfs.FS, members []Member, directories []string, writeState func(*pebble.Batch) error) error {
	if len(members) == 0 || len(members) != len(directories) {
		return fmt.Errorf("bootstrap %d members into %d directories", len(members), len(directories))
	}
	return createGroup(fileSystem, members, directories, writeState)
}

// createGroup makes the members that have an element of directories the voters.
func createGroup(fileSystem vfs.FS, members []Member, directories []string, writeState func(*pebble.Batch) error) error {
	applied := &replicapb.AppliedState{Position: firstPosition.encode(), Membership: newMembership(members)}
	for index, member := range applied.Membership.Members {
		member.IsVoter = index < len(directories)
		if member.Name == "" || member.Address == "" || findMember(applied.Membership, member.Name) != member {
			return fmt.Errorf("member %q at %q needs a unique name and an address", member.Name, member.Address)
		}
	}
	firstKeys := &pebble.Batch{}
	if writeState != nil {
		if err := writeState(firstKeys); err != nil {
			return err
		}
	}
	groupID := newGroupID()
	for i, member := range applied.Membership.Members[:len(directories)] {
		err := createData(fileSystem, directories[i], func(d *disk) error {
			batch := d.state.NewBatch()
			defer batch.Close()
			identity := &replicapb.Identity{GroupId: groupID, Id: member.Id, Name: member.Name}
			return errors.Join(batch.Apply(firstKeys, nil), commitState(batch, applied),
				d.log.write(&logWrite{identity: identity, hardState: hardState{term: 1, commit: 1}, base: &position{1, 1}}))
		})
		if err != nil {
			return fmt.Errorf("bootstrap member %s: %w", member.Name, err)
		}
	}
	return nil
}

// firstPosition is that of a new group's state. Its log starts after it, so an empty member always gets the first keys in a snapshot.
var firstPosition = position{1, 1}

func newGroupID() uint64 { return rand.Uint64() | 1 }

// newMembership returns the first membership of a group, in which every member votes.
func newMembership(members []Member) *replicapb.Membership {
	membership := &replicapb.Membership{Index: firstPosition.index}
	for i, member := range members {
		membership.Members = append(membership.Members, &replicapb.Member{
			Name:     member.Name,
			Id:       uint64(i + 1),
			IsVoter:  true,
			Address:  member.Address,
			Metadata: member.Metadata,
		})
	}
	return membership
}

// createData fills a directory that has no data yet.
func createData(fileSystem vfs.FS, path string, fill func(*disk) error) error {
	directory, err := lockDirectory(fileSystem, path, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer directory.lock.Close()
	hasData, err := directory.hasData()
	if err != nil {
		return err
	}
	if hasData {
		return fmt.Errorf("directory %s already holds data: move %s away first", path, directory.join(currentName))
	}
	return directory.create(fill)
}
