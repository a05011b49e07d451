package backups

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

const (
	manifestFormat = 1
	timeLayout     = "20060102T150405Z"
	// LatestID stands for the newest backup of the shard that any coordinator of this cluster has taken.
	LatestID = "latest"
	// maxClockOffset is the tolerated difference between the shard's clock and that of a command.
	maxClockOffset = 5 * time.Minute
	// transferCount is the number of blocks that are sent or fetched at once.
	transferCount = 4
	// maxObjectBytes exceeds the manifest of a store of 10 TB.
	maxObjectBytes = 256 << 20
)

// The options are valid, so neither constructor fails.
var (
	loadEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(transferCount))
		return encoder
	})
	loadDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxObjectBytes))
		return decoder
	})
)

// Backup names a stored backup.
type Backup struct {
	// Time is when it began. Owner is the coordinator's name, and after a hyphen 8 digits of its cluster's authority.
	Time  time.Time
	Owner string
}

// FormatID returns text such as "20270110T102700Z_a-1f2e3d4c".
func (b Backup) FormatID() string { return b.Time.UTC().Format(timeLayout) + "_" + b.Owner }

// manifest is the stored form of a Backup.
type manifest struct {
	Format int `json:"format"`
	// FirstChunk is the first replicapb.Chunk of the backup, without its pairs.
	FirstChunk []byte `json:"first_chunk"`
	// Blocks has the hexadecimal SHA-256 of each run of pairs, in their order.
	Blocks []string `json:"blocks"`
}

// Repository has the backups of one shard. A coordinator writes and deletes only
// the objects of its own Owner, and its data directory's lock makes it their only writer.
type Repository struct {
	bucket bucket
	shard  int
	// owner is as in Backup, and ends with clusterSuffix.
	owner, clusterSuffix string
}

// Open returns the repository that the coordinator with member, of the given shard, uses.
func Open(ctx context.Context, config Config, shard int, member replica.Config) (*Repository, error) {
	opened, err := config.openBucket(ctx)
	suffix := fmt.Sprintf("-%08x", member.AuthorityDigest>>32)
	return &Repository{opened, shard, url.PathEscape(member.Self.Name) + suffix, suffix}, err
}

func (r *Repository) formatManifestPrefix() string {
	return fmt.Sprintf("shard-%d/manifests/", r.shard)
}

func (r *Repository) formatBlockPrefix(owner string) string {
	return fmt.Sprintf("shard-%d/blocks/%s/", r.shard, owner)
}

// List returns the shard's backups of all owners, from the newest.
func (r *Repository) List(ctx context.Context) (backups []Backup, _ error) {
	ids, err := r.bucket.listObjects(ctx, r.formatManifestPrefix())
	for _, id := range ids {
		text, owner, _ := strings.Cut(id, "_")
		if start, err := time.Parse(timeLayout, text); err == nil {
			backups = append(backups, Backup{start, owner})
		}
	}
	slices.SortFunc(backups, func(a, b Backup) int { return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.Owner, b.Owner)) })
	return backups, err
}

// IsOfCluster reports whether backup has the certificate authority of the repository's coordinator.
func (r *Repository) IsOfCluster(backup Backup) bool {
	return strings.HasSuffix(backup.Owner, r.clusterSuffix)
}

// listOwnBackups is List for this coordinator's.
func (r *Repository) listOwnBackups(ctx context.Context) ([]Backup, error) {
	backups, err := r.List(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the stored backups: %w", err)
	}
	return slices.DeleteFunc(backups, func(backup Backup) bool { return backup.Owner != r.owner }), nil
}

// listOwnBlocks returns the set of the digests of this coordinator's blocks.
func (r *Repository) listOwnBlocks(ctx context.Context) (map[string]bool, error) {
	digests, err := r.bucket.listObjects(ctx, r.formatBlockPrefix(r.owner))
	if err != nil {
		return nil, fmt.Errorf("list the stored blocks: %w", err)
	}
	isStored := make(map[string]bool, len(digests))
	for _, digest := range digests {
		isStored[digest] = true
	}
	return isStored, nil
}

// readNewestManifest returns this coordinator's newest backup up to now that can be read, or zero values.
func (r *Repository) readNewestManifest(ctx context.Context, now time.Time) (time.Time, manifest, error) {
	backups, err := r.listOwnBackups(ctx)
	for _, backup := range backups {
		if backup.Time.After(now) {
			continue
		}
		// deleteExpired reports the error.
		if m, err := r.readManifest(ctx, backup); err == nil {
			return backup.Time, m, nil
		}
	}
	return time.Time{}, manifest{}, err
}

// Find returns the backup with id. It refuses LatestID if that is dated after now, since it may then be older than the others.
func (r *Repository) Find(ctx context.Context, id string, now time.Time) (Backup, error) {
	backups, err := r.List(ctx)
	index := slices.IndexFunc(backups, func(backup Backup) bool { return backup.FormatID() == id || id == LatestID && r.IsOfCluster(backup) })
	if err != nil || index < 0 {
		return Backup{}, cmp.Or(err, fmt.Errorf("shard %d of this cluster has no backup %q; `sketchmon backups list` shows %d", r.shard, id, len(backups)))
	}
	if id == LatestID && backups[index].Time.Sub(now) > maxClockOffset {
		return Backup{}, fmt.Errorf("backup %s is dated in the future, so its clock or this one is wrong; name an ID from `sketchmon backups list`", backups[index].FormatID())
	}
	return backups[index], nil
}

func (r *Repository) readObject(ctx context.Context, name string) ([]byte, error) {
	data, err := r.bucket.getObject(ctx, name)
	if err == nil {
		data, err = loadDecoder().DecodeAll(data, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return data, nil
}

func (r *Repository) readManifest(ctx context.Context, backup Backup) (m manifest, _ error) {
	data, err := r.readObject(ctx, r.formatManifestPrefix()+backup.FormatID())
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(data, &m); err != nil || m.Format != manifestFormat {
		return m, fmt.Errorf("backup %s is damaged, or has format %d of a later release", backup.FormatID(), m.Format)
	}
	return m, nil
}

func formatDigest(pairs []byte) string {
	digest := sha256.Sum256(pairs)
	return hex.EncodeToString(digest[:])
}

func (r *Repository) readBlock(ctx context.Context, owner, digest string) ([]byte, error) {
	name := r.formatBlockPrefix(owner) + digest
	pairs, err := r.readObject(ctx, name)
	if err == nil && formatDigest(pairs) != digest {
		return nil, fmt.Errorf("%s has another SHA-256 than its name", name)
	}
	return pairs, err
}

// Fetch writes backup in the format of replica.Backup. After an error the output lacks its last chunk, so no restore accepts it.
func (r *Repository) Fetch(ctx context.Context, backup Backup, output io.Writer) error {
	m, err := r.readManifest(ctx, backup)
	first := &replicapb.Chunk{}
	if err = cmp.Or(err, proto.Unmarshal(m.FirstChunk, first)); err != nil {
		return err
	}
	writeChunk := replica.NewBackupWriter(output)
	if err := writeChunk(first); err != nil {
		return err
	}
	for digests := range slices.Chunk(m.Blocks, transferCount) {
		blocks, errs := make([][]byte, len(digests)), make([]error, len(digests))
		var fetches sync.WaitGroup
		for index, digest := range digests {
			fetches.Go(func() { blocks[index], errs[index] = r.readBlock(ctx, backup.Owner, digest) })
		}
		fetches.Wait()
		for index, pairs := range blocks {
			if errs[index] != nil {
				return errs[index]
			} else if err := writeChunk(&replicapb.Chunk{Pairs: pairs}); err != nil {
				return err
			}
		}
	}
	return writeChunk(&replicapb.Chunk{IsLast: true})
}
