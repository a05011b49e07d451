package router

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

const (
	// referenceLifetime is how long a coordinator can answer from a database that the leader has replaced.
	referenceLifetime = 5 * time.Second
	referenceTimeout  = time.Second
)

// referenceBuilds is the databases of the first shard's leader, from which the whole cluster must answer.
type referenceBuilds struct {
	// mutex is held during a read from the leader.
	mutex  sync.Mutex
	builds []geo.Build
	// shard is that of the leader that has builds. It is this coordinator's own until the first shard's has replied.
	shard int
	// checkedAt is the time of the last read, failed or not. It is zero until one succeeds.
	checkedAt time.Time
}

// ListDatabases serves peercall.ListDatabases.
func (r *Router) ListDatabases(context.Context, *emptypb.Empty) ([]geo.Build, error) {
	if !r.replica.IsLeader() {
		return nil, errortype.ErrNotLeader
	}
	var builds []geo.Build
	for _, database := range r.databases {
		builds = append(builds, database.Build)
	}
	return builds, nil
}

// checkBuilds returns an error unless the first shard's leader has each of builds.
func (r *Router) checkBuilds(ctx context.Context, builds []geo.Build) error {
	if len(builds) == 0 {
		return nil
	}
	reference, shard, err := r.loadReferenceBuilds(ctx)
	if err != nil {
		return errortype.Errorf(query.ErrUnavailable, "compare the databases with those of the first shard's leader: %w", err)
	}
	for _, build := range builds {
		index := slices.IndexFunc(reference, func(other geo.Build) bool { return other.Field == build.Field })
		if index >= 0 && reference[index].SHA256 == build.SHA256 {
			continue
		}
		expected := "none"
		if index >= 0 {
			expected = reference[index].String()
		}
		return fmt.Errorf("%w: for %s, coordinator %s has %s, but the leader of shard %d has %s", query.ErrDatabaseMismatch, build.Field, r.name, build, shard, expected)
	}
	return nil
}

// loadReferenceBuilds returns the builds of a leader, and its shard. While the first shard's is
// unreachable, they are its last known ones, or else those of this shard's leader.
func (r *Router) loadReferenceBuilds(ctx context.Context) (_ []geo.Build, shard int, _ error) {
	reference := &r.reference
	reference.mutex.Lock()
	defer reference.mutex.Unlock()
	if time.Since(reference.checkedAt) < referenceLifetime {
		return reference.builds, reference.shard, nil
	}
	readBuilds := func(number int) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), referenceTimeout)
		defer cancel()
		builds, err := peercall.ListDatabases.Call(ctx, r.peers.CallLeader(number), &emptypb.Empty{})
		if err == nil {
			reference.builds, reference.shard = builds, number
		}
		return err
	}
	err := readBuilds(catalog.FirstShard)
	if err != nil && r.shard != catalog.FirstShard && (reference.checkedAt.IsZero() || reference.shard != catalog.FirstShard) {
		err = readBuilds(r.shard)
	}
	if err != nil && reference.checkedAt.IsZero() {
		return nil, 0, err
	}
	reference.checkedAt = time.Now()
	return reference.builds, reference.shard, nil
}
