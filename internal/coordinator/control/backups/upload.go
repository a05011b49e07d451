package backups

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// A block ends after a pair with a probability of its size over meanBlockBytes, decided by the hash of its
// key. An insertion or a deletion so changes only the block that it is in, and not where the later ones begin.
const meanBlockBytes, maxBlockBytes = 2 << 20, 16 << 20

// source passes the chunks of one consistent copy of the state to visit, as replica.StreamBackup does.
type source func(ctx context.Context, visit func(*replicapb.Chunk) error) error

// upload is one backup that is being written.
type upload struct {
	*Repository
	manifest  manifest
	transfers *errgroup.Group
	// isStored has the digests of the owner's blocks before this backup, and isChecked those of them that the previous one lists, and whose
	// daily check is not due. A failed or killed attempt may have left a block without reading it back.
	isStored, isChecked map[string]bool
	pairs               []byte
	usage               *usage
}

// transferError is a failure at the destination. digests are the blocks up to it, from which a retry continues.
type transferError struct {
	error
	digests []string
}

func (e transferError) Unwrap() error { return e.error }

// usage counts the compressed bytes that backups have sent, and the blocks that they have found damaged and replaced.
type usage struct{ sentBytes, repairedCount atomic.Uint64 }

// takeBackup stores the backup that begins at start. Consecutive calls read every stored block that they use within a day.
func (r *Repository) takeBackup(ctx context.Context, start time.Time, interval time.Duration, readState source, counters *usage) error {
	previousTime, previous, err := r.readNewestManifest(ctx, start)
	if err != nil {
		return err
	}
	u := &upload{Repository: r, manifest: manifest{Format: manifestFormat}, isChecked: map[string]bool{}, usage: counters}
	if u.isStored, err = r.listOwnBlocks(ctx); err != nil {
		return err
	}
	for _, digest := range previous.Blocks {
		u.isChecked[digest] = u.isStored[digest] && !isCheckDue(digest, previousTime, start, interval)
	}
	var transferContext context.Context
	u.transfers, transferContext = errgroup.WithContext(ctx)
	u.transfers.SetLimit(transferCount)
	readErr := readState(transferContext, func(chunk *replicapb.Chunk) error { return u.addChunk(transferContext, chunk) })
	if err = u.transfers.Wait(); err == nil && readErr == nil {
		err = u.writeManifest(ctx, Backup{start, r.owner})
	}
	if err != nil {
		return transferError{err, u.manifest.Blocks}
	}
	return readErr
}

// isCheckDue reports whether a block's time of day, which the hash of its digest selects, has come since previous.
// The day is shortened by interval, since the backup that checks the block begins up to that much later.
func isCheckDue(digest string, previous, start time.Time, interval time.Duration) bool {
	period := max(day-interval, interval)
	offset := time.Duration(xxhash.Sum64String(digest) % uint64(period))
	return start.Add(offset).Truncate(period).After(previous.Add(offset))
}

// writeManifest lists backup, unless it lacks a block or cannot be read back.
func (u *upload) writeManifest(ctx context.Context, backup Backup) error {
	isStored, err := u.listOwnBlocks(ctx)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(u.manifest.Blocks, func(digest string) bool { return !isStored[digest] }); index >= 0 {
		return fmt.Errorf("another program has deleted %s%s during the backup", u.formatBlockPrefix(u.owner), u.manifest.Blocks[index])
	}
	name := u.formatManifestPrefix() + backup.FormatID()
	encoded, _ := json.Marshal(u.manifest) // The type always encodes.
	if err := u.writeObject(ctx, name, encoded); err != nil {
		return err
	}
	if _, err := u.readManifest(ctx, backup); err != nil {
		return errors.Join(err, u.bucket.deleteObject(ctx, name))
	}
	return nil
}

// addChunk requires well-formed pairs.
func (u *upload) addChunk(ctx context.Context, chunk *replicapb.Chunk) (err error) {
	pairs, isLast := chunk.Pairs, chunk.IsLast
	if u.manifest.FirstChunk == nil {
		chunk.Pairs, chunk.IsLast = nil, false
		u.manifest.FirstChunk, err = proto.Marshal(chunk)
	}
	for len(pairs) > 0 {
		key, keyLength := protowire.ConsumeBytes(pairs)
		_, valueLength := protowire.ConsumeBytes(pairs[keyLength:])
		size := keyLength + valueLength
		if len(u.pairs)+size > maxBlockBytes {
			u.endBlock(ctx)
		}
		u.pairs, pairs = append(u.pairs, pairs[:size]...), pairs[size:]
		if xxhash.Sum64(key)/(math.MaxUint64/meanBlockBytes) < uint64(size) {
			u.endBlock(ctx)
		}
	}
	if isLast {
		u.endBlock(ctx)
	}
	return cmp.Or(err, ctx.Err())
}

func (u *upload) endBlock(ctx context.Context) {
	if len(u.pairs) == 0 {
		return
	}
	digest := formatDigest(u.pairs)
	u.manifest.Blocks = append(u.manifest.Blocks, digest)
	isStored, pairs := u.isStored[digest], u.pairs
	if u.pairs = u.pairs[:0]; u.isChecked[digest] {
		return
	}
	u.pairs = make([]byte, 0, meanBlockBytes)
	u.transfers.Go(func() error {
		if isStored {
			if _, err := u.readBlock(ctx, u.owner, digest); err == nil {
				return nil
			}
			u.usage.repairedCount.Add(1)
		}
		if err := u.writeObject(ctx, u.formatBlockPrefix(u.owner)+digest, pairs); err != nil {
			return err
		}
		_, err := u.readBlock(ctx, u.owner, digest)
		return err
	})
}

func (u *upload) writeObject(ctx context.Context, name string, data []byte) error {
	compressed := loadEncoder().EncodeAll(data, nil)
	if err := u.bucket.putObject(ctx, name, compressed); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	u.usage.sentBytes.Add(uint64(len(compressed)))
	return nil
}
