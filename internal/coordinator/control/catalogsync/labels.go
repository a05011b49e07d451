package catalogsync

import (
	"context"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

func encodeLabelSets(sets []catalog.LabelSet, baseVersion uint64) *peerpb.LabelSets {
	message := &peerpb.LabelSets{BaseVersion: baseVersion}
	for _, set := range sets {
		message.Sets = append(message.Sets, &peerpb.LabelSet{Region: set.Region, Edge: set.Edge, Interface: set.Interface, IsDeclared: set.IsDeclared, Labels: set.Labels})
	}
	return message
}

func decodeLabelSets(message *peerpb.LabelSets) []catalog.LabelSet {
	sets := make([]catalog.LabelSet, len(message.GetSets()))
	for index, set := range message.GetSets() {
		target := catalog.LabelTarget{Region: set.Region, Edge: set.Edge, Interface: set.Interface, IsDeclared: set.IsDeclared}
		sets[index] = catalog.LabelSet{LabelTarget: target, Labels: traffic.Labels{}}
		maps.Copy(sets[index].Labels, set.Labels)
	}
	return sets
}

// SetLabels implements api.Admin.
func (a *Admin) SetLabels(ctx context.Context, sets []api.LabelSet) ([]api.LabelSet, error) {
	// A coordinator of an earlier release lacks the call.
	if err := a.features.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil {
		return nil, err
	}
	version, err := a.readBaseVersion(ctx)
	if err != nil {
		return nil, err
	}
	reply, err := a.committer.CommitLabels(ctx, encodeLabelSets(sets, version))
	return decodeLabelSets(reply), err
}

// CommitLabels implements peerpb.CoordinatorServer.
func (a *Admin) CommitLabels(ctx context.Context, request *peerpb.LabelSets) (*peerpb.LabelSets, error) {
	sets := decodeLabelSets(request)
	current, err := a.syncer.commitChange(ctx, request.BaseVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		changed, err := current.PrepareLabels(sets)
		return catalog.Change{Labels: changed, VerifiedEdges: current.PrepareVerification(sets)}, err
	})
	if err != nil {
		return nil, err
	}
	for index, set := range sets {
		sets[index].Labels = current.FindLabels(set.LabelTarget)
	}
	return encodeLabelSets(sets, 0), nil
}

// ListLabels implements api.Admin.
func (a *Admin) ListLabels(ctx context.Context) ([]api.LabelSet, error) {
	current, err := a.syncer.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return slices.AppendSeq([]api.LabelSet{}, current.ScanLabels()), nil
}

// maxDeclarationCount limits the declarations of one change.
const maxDeclarationCount = 256

// declarations joins concurrent calls of DeclareLabels, since after a recovery every edge makes one.
type declarations struct {
	// mutex protects open and its sets. commitMutex protects the other fields of every batch.
	mutex       sync.Mutex
	commitMutex wait.Mutex
	open        *declarationBatch
}

type declarationBatch struct {
	sets   []catalog.LabelSet
	isDone bool
	err    error
}

// commit passes set to send, together with those that have arrived during the previous call of send.
func (d *declarations) commit(set catalog.LabelSet, send func([]catalog.LabelSet) error) error {
	d.mutex.Lock()
	if d.open == nil || len(d.open.sets) == maxDeclarationCount {
		d.open = new(declarationBatch)
	}
	batch := d.open
	batch.sets = append(slices.DeleteFunc(batch.sets, func(earlier catalog.LabelSet) bool { return earlier.Edge == set.Edge }), set)
	d.mutex.Unlock()

	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if !batch.isDone {
		d.mutex.Lock()
		if d.open == batch {
			d.open = nil
		}
		d.mutex.Unlock()
		batch.isDone, batch.err = true, send(batch.sets)
	}
	return batch.err
}

// DeclareLabels implements ingest.Roster. It calls the first shard only if this shard's catalog has other labels, or unverified ones.
func (s *Syncer) DeclareLabels(ctx context.Context, edgeName string, labels traffic.Labels) error {
	target, current := catalog.LabelTarget{Edge: edgeName, IsDeclared: true}, s.store.State().Catalog
	if maps.Equal(current.FindLabels(target), labels) && !current.HasUnverifiedLabels(edgeName) {
		return nil
	}
	if err := s.features.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil {
		return err
	}
	return s.declarations.commit(catalog.LabelSet{LabelTarget: target, Labels: labels}, func(sets []catalog.LabelSet) error {
		first := s.peers.CallShard(catalog.FirstShard)
		base, err := first.ReadCatalogVersion(ctx, &emptypb.Empty{})
		if err == nil {
			_, err = first.CommitLabels(ctx, encodeLabelSets(sets, base.Version))
		}
		return err
	})
}

// ConfirmLabels reports whether this replica now has every label that was set before the call.
func (s *Syncer) ConfirmLabels(ctx context.Context) (isNewest bool, _ error) {
	if _, err := s.log.ReadState(ctx); err != nil {
		return false, err
	}
	// The answers of a copy are marked in any case.
	if s.shard == catalog.FirstShard || s.replica.IsCopy() {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	return s.reachNewestCatalog(ctx) == nil, nil
}
