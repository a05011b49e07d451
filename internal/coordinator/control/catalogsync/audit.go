package catalogsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/actor"
	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const (
	// clusterActor stands for the cluster itself, and for hosts that join or leave.
	clusterActor = "cluster"
	// backupAuditTimeout is short, since a shard must be backed up also while the first one is down.
	backupAuditTimeout    = 2 * time.Second
	backupAuditRetryDelay = 10 * time.Second
	// auditBlobName is the blob of each shard that holds the entries of its backups which the first shard lacks, as JSON.
	auditBlobName = "audit"
	// maxUnauditedBackupCount is a day of backups at the shortest interval.
	maxUnauditedBackupCount = 24 * 60
)

// addAuditEntry gives change the entry for the actor of ctx, unless it has one or is only a step towards another change.
func (s *Syncer) addAuditEntry(ctx context.Context, current *catalog.Catalog, change *catalog.Change) {
	if change.Audit != nil || max(current.FeatureVersion(), change.FeatureVersion) < catalog.FourthFeatureVersion {
		return
	}
	if description := current.DescribeChange(*change); description != "" {
		change.Audit = s.newAuditEntry(ctx, description)
	}
}

func (s *Syncer) newAuditEntry(ctx context.Context, description string) *catalog.AuditEntry {
	return &catalog.AuditEntry{Time: s.clock.ReadClock().UTC().Truncate(time.Millisecond), Actor: actor.FindName(ctx), Description: description}
}

// AuditBackup records that actorName begins a backup of this member's shard. If the audit log cannot take that
// now, the shard stores the entry and forwards it later.
func (s *Syncer) AuditBackup(ctx context.Context, actorName string) {
	entry := s.newAuditEntry(actor.WithName(ctx, actorName), fmt.Sprintf("back up shard %d from %s", s.shard, s.name))
	err := cmp.Or(s.activity.CheckActive(), s.features.CheckClusterFeatures(catalog.FourthFeatureVersion))
	if err == nil {
		err = s.sendAuditEntry(ctx, *entry)
	}
	if err == nil {
		return
	}
	s.logger.Warn("the audit log lacks this backup", "actor", actorName, "error", err)
	// A copy refuses the backup, and a cluster before the fourth feature version has no audit log.
	if !s.replica.IsCopy() && s.store.State().Catalog.FeatureVersion() >= catalog.FourthFeatureVersion {
		entry.Description += " at " + entry.Time.Format(time.RFC3339)
		if s.addPendingAuditEntry(ctx, *entry) == nil {
			return
		}
		select {
		case s.unauditedBackups <- *entry:
		default:
		}
	}
}

func (s *Syncer) sendAuditEntry(ctx context.Context, entry catalog.AuditEntry) error {
	ctx, cancel := context.WithTimeout(actor.WithName(ctx, entry.Actor), backupAuditTimeout)
	defer cancel()
	_, err := s.peers.CallShard(catalog.FirstShard).CommitAuditEntry(ctx, &peerpb.AuditEntry{Description: entry.Description})
	return err
}

// retryBackupAudits stores unauditedBackups in their order, until ctx ends.
func (s *Syncer) retryBackupAudits(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case entry := <-s.unauditedBackups:
			for s.addPendingAuditEntry(ctx, entry) != nil {
				if !wait.Sleep(ctx, backupAuditRetryDelay) {
					return
				}
			}
		}
	}
}

// addPendingAuditEntry deletes the oldest entries beyond maxUnauditedBackupCount.
func (s *Syncer) addPendingAuditEntry(ctx context.Context, entry catalog.AuditEntry) error {
	ctx, cancel := context.WithTimeout(ctx, backupAuditTimeout)
	defer cancel()
	return editBlobList(ctx, s, auditBlobName, func(pending []catalog.AuditEntry) ([]catalog.AuditEntry, bool) {
		return append(pending[max(0, len(pending)+1-maxUnauditedBackupCount):], entry), !slices.Contains(pending, entry)
	})
}

// forwardAuditEntries makes the leader send the pending entries to the first shard. After a lost reply, an entry is committed twice.
func (s *Syncer) forwardAuditEntries(ctx context.Context) error {
	if !s.replica.IsLeader() || s.replica.IsCopy() {
		return nil
	}
	entries, _, err := readBlobList[catalog.AuditEntry](s.store, auditBlobName)
	sentCount := 0
	for err == nil && sentCount < len(entries) {
		if err = s.sendAuditEntry(ctx, entries[sentCount]); err == nil {
			sentCount++
		}
	}
	if sentCount == 0 {
		return err
	}
	return errors.Join(err, editBlobList(ctx, s, auditBlobName, func(pending []catalog.AuditEntry) ([]catalog.AuditEntry, bool) {
		return slices.DeleteFunc(pending, func(entry catalog.AuditEntry) bool { return slices.Contains(entries[:sentCount], entry) }), true
	}))
}

// CommitAuditEntry implements peerpb.CoordinatorServer.
func (s *Syncer) CommitAuditEntry(ctx context.Context, request *peerpb.AuditEntry) (*emptypb.Empty, error) {
	_, err := s.commitChange(ctx, anyVersion, func(*catalog.Catalog) (catalog.Change, error) {
		return catalog.Change{Audit: s.newAuditEntry(ctx, request.GetDescription())}, nil
	})
	return &emptypb.Empty{}, err
}

// ListAuditEntries implements api.Access. It asks the first shard, since a shard that was added later lacks the earlier entries.
func (a *Admin) ListAuditEntries(ctx context.Context, endVersion uint64, maxCount int) ([]api.AuditEntry, error) {
	if err := a.features.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil {
		return nil, fmt.Errorf("the audit log: %w", err)
	}
	reply, err := a.peers.CallShard(catalog.FirstShard).ReadAuditLog(ctx, &peerpb.AuditRequest{EndVersion: endVersion, MaxCount: uint32(maxCount)})
	entries := []api.AuditEntry{}
	for _, entry := range reply.GetEntries() {
		entries = append(entries, api.AuditEntry{
			Version: entry.GetVersion(), Time: time.UnixMilli(entry.GetUnixMilliseconds()).UTC(),
			Actor: cmp.Or(entry.GetActor(), clusterActor), Description: entry.GetDescription(),
		})
	}
	return entries, err
}

// ReadAuditLog implements peerpb.CoordinatorServer.
func (s *Syncer) ReadAuditLog(ctx context.Context, request *peerpb.AuditRequest) (*peerpb.AuditEntries, error) {
	if _, err := s.log.ReadState(ctx); err != nil {
		return nil, err
	}
	reply := &peerpb.AuditEntries{}
	err := s.store.ScanAuditLog(request.GetEndVersion(), func(version uint64, entry catalog.AuditEntry) bool {
		reply.Entries = append(reply.Entries, &peerpb.AuditEntry{
			Version: version, UnixMilliseconds: entry.Time.UnixMilli(), Actor: entry.Actor, Description: entry.Description,
		})
		return len(reply.Entries) < int(request.GetMaxCount())
	})
	return reply, err
}
