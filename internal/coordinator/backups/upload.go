package backups

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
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
	// isStored has the digests of the owner's blocks before this backup.
	isStored map[string]bool
	// This backup reads a stored block again if its digest's hash modulo checkCount is checkIndex.
	checkIndex, checkCount uint64
	pairs                  []byte
	usage                  *usage
}

// usage counts the compressed bytes that backups have sent, and the blocks that they have found damaged and replaced.
type usage struct{ sentBytes, repairedCount atomic.Uint64 }

// takeBackup stores the backup that begins at start. Consecutive calls, interval apart, read every stored block that they use within a day.
func (r *Repository) takeBackup(ctx context.Context, start time.Time, interval time.Duration, readState source, counters *usage) error {
	digests, err := r.bucket.listObjects(ctx, r.formatBlockPrefix(r.owner))
	if err != nil {
		return fmt.Errorf("list the stored blocks: %w", err)
	}
	u := &upload{Repository: r, manifest: manifest{Format: manifestFormat}, isStored: map[string]bool{}, checkCount: uint64(max(day/interval, 1)), usage: counters}
	u.checkIndex = uint64(start.UnixNano()/int64(interval)) % u.checkCount
	for _, digest := range digests {
		u.isStored[digest] = true
	}
	var transferContext context.Context
	u.transfers, transferContext = errgroup.WithContext(ctx)
	u.transfers.SetLimit(transferCount)
	err = readState(transferContext, func(chunk *replicapb.Chunk) error { return u.addChunk(transferContext, chunk) })
	if err = cmp.Or(u.transfers.Wait(), err); err != nil {
		return err
	}
	backup := Backup{start, r.owner}
	encoded, _ := json.Marshal(u.manifest) // The type always encodes.
	if err := u.writeObject(ctx, r.formatManifestPrefix()+backup.FormatID(), encoded); err != nil {
		return err
	}
	_, err = r.readManifest(ctx, backup)
	return err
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
	if u.pairs = u.pairs[:0]; isStored && xxhash.Sum64String(digest)%u.checkCount != u.checkIndex {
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
