package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// A backup is backupHeader followed by frames. A frame is the length of a Chunk and
// the CRC-32C of it and all earlier chunks, as big-endian 32-bit integers, then the Chunk.
const backupHeader = "sketchmon replica backup 1\n"

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Backup writes the state of the running member at config.Self.Address to w. The
// backup includes every command that was acknowledged before the call.
func Backup(ctx context.Context, config Config, w io.Writer) error {
	return StreamBackup(ctx, config, NewBackupWriter(w))
}

// StreamBackup passes each chunk of Backup to visit, which may retain it. It fails, before the last one, unless Restore would accept their pairs.
func StreamBackup(ctx context.Context, config Config, visit func(*replicapb.Chunk) error) error {
	connection, err := dialPeer(config, config.Self.Address)
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := replicapb.NewPeerClient(connection).Backup(ctx, &replicapb.BackupRequest{})
	var checker backupChecker
	for isLast, authorityDigest := false, config.AuthorityDigest; err == nil && !isLast; authorityDigest = 0 {
		var chunk *replicapb.Chunk
		if chunk, err = stream.Recv(); err == nil {
			err = checker.checkChunk(chunk, config.Self.Name)
		}
		if err == nil {
			isLast, chunk.AuthorityDigest = chunk.IsLast, authorityDigest
			err = visit(chunk)
		}
	}
	if err != nil {
		return fmt.Errorf("back up member %s at %s: %w", config.Self.Name, config.Self.Address, explainVersionMismatch(err))
	}
	return nil
}

// backupChecker makes the checks of a restore without writing anything.
type backupChecker struct {
	lastKey []byte
	applied replicapb.AppliedState
}

func (c *backupChecker) checkChunk(chunk *replicapb.Chunk, name string) error {
	err := visitPairs(chunk.Pairs, firstKey, keyLimit, func(key, value []byte) error {
		if c.lastKey != nil && bytes.Compare(key, c.lastKey) <= 0 {
			return fmt.Errorf("key %q does not follow %q", key, c.lastKey)
		}
		if c.lastKey = append(c.lastKey[:0], key...); bytes.Equal(key, appliedKey) {
			return proto.Unmarshal(value, &c.applied)
		}
		return nil
	})
	if err == nil && chunk.IsLast && (c.applied.Position == nil || findMember(c.applied.Membership, name) == nil) {
		return fmt.Errorf("the state has no applied position, or no member %q", name)
	}
	return err
}

// NewBackupWriter returns a function that appends a chunk to the backup in w.
func NewBackupWriter(w io.Writer) func(*replicapb.Chunk) error {
	prefix, checksum := []byte(backupHeader), uint32(0)
	return func(chunk *replicapb.Chunk) error {
		data := mustMarshal(chunk)
		checksum = crc32.Update(checksum, checksumTable, data)
		_, err := w.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(prefix, uint32(len(data))), checksum))
		if prefix = nil; err == nil {
			_, err = w.Write(data)
		}
		return err
	}
}

type backupReader struct {
	reader   io.Reader
	checksum uint32
}

func (r *backupReader) readChunk() (*replicapb.Chunk, error) {
	var header [2]uint32
	if err := binary.Read(r.reader, binary.BigEndian, &header); err != nil {
		return nil, fmt.Errorf("the backup is truncated: %w", err)
	}
	if header[0] > maxMessageBytes {
		return nil, fmt.Errorf("the backup is corrupt: a frame has %d bytes", header[0])
	}
	data := make([]byte, header[0])
	if _, err := io.ReadFull(r.reader, data); err != nil {
		return nil, fmt.Errorf("the backup is truncated: %w", err)
	}
	if r.checksum = crc32.Update(r.checksum, checksumTable, data); r.checksum != header[1] {
		return nil, errors.New("the backup is corrupt: a checksum does not match")
	}
	chunk := &replicapb.Chunk{}
	return chunk, proto.Unmarshal(data, chunk)
}

// Restore writes a backup to directory, which must hold no data, for the member
// with the given name. It has the consequences of ForceGroup: every command that
// is not in the backup is lost.
func Restore(directory, name string, backup io.Reader, now time.Time) error {
	return RestoreWithOptions(directory, name, backup, now, RestoreOptions{})
}

// RestoreOptions are those of RestoreWithOptions.
type RestoreOptions struct {
	// Metadata has keys that are set in that of every member.
	Metadata map[string]string
	// CheckAddresses, unless nil, receives the addresses of the backup's members. Its error fails the restore.
	CheckAddresses func([]string) error
}

// RestoreWithOptions is Restore with options.
func RestoreWithOptions(directory, name string, backup io.Reader, now time.Time, options RestoreOptions) error {
	return restore(vfs.Default, directory, name, backup, now, options)
}

// ReadAuthorityDigest reads the start of backup, and returns its Config.AuthorityDigest, or 0 for an earlier release.
func ReadAuthorityDigest(backup io.Reader) (uint64, error) {
	first, err := (&backupReader{reader: backup}).readFirstChunk()
	return first.GetAuthorityDigest(), err
}

func (r *backupReader) readFirstChunk() (*replicapb.Chunk, error) {
	header := make([]byte, len(backupHeader))
	if _, err := io.ReadFull(r.reader, header); err != nil || string(header) != backupHeader {
		return nil, fmt.Errorf("the backup does not start with %q", backupHeader)
	}
	return r.readChunk()
}

func restore(fileSystem vfs.FS, path, name string, backup io.Reader, now time.Time, options RestoreOptions) error {
	reader := backupReader{reader: backup}
	first, err := reader.readFirstChunk()
	if err != nil {
		return err
	}
	return createData(fileSystem, path, func(d *disk) error {
		snapshot, err := d.stageSnapshot(first, reader.readChunk)
		if err != nil {
			return err
		}
		if findMember(snapshot.applied.Membership, name) == nil {
			return fmt.Errorf("the backup's group has no member %q", name)
		}
		if options.CheckAddresses != nil {
			var addresses []string
			for _, member := range snapshot.applied.Membership.Members {
				addresses = append(addresses, member.Address)
			}
			if err := options.CheckAddresses(addresses); err != nil {
				return err
			}
		}
		if err := d.ingest(d.ctx, snapshot); err != nil {
			return err
		}
		for _, member := range snapshot.applied.Membership.Members {
			merged := map[string]string{}
			maps.Copy(merged, member.Metadata)
			maps.Copy(merged, inheritMetadata(member, options.Metadata))
			member.Metadata = merged
		}
		identity := &replicapb.Identity{GroupId: first.Envelope.GetGroupId(), Generation: first.Envelope.GetGeneration(), Name: name}
		return d.startFirstGeneration(identity, snapshot.applied, now, first.UnixNanoseconds)
	})
}
