package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// tableTimeout is how long an edge's table may follow its summary before the epoch is pulled. It is below StepInterval.
	tableTimeout = 900 * time.Millisecond
	// unusedPullTimeout drops a pull that no Step has asked for.
	unusedPullTimeout = 5 * time.Second
	// pullRenewalEpochCount epochs are longer than any pull.
	pullRenewalEpochCount = 3
)

var errPullPending = errortype.Errorf(query.ErrUnavailable, "the rule is behind, since its epochs have to be pulled from the edges")

// rulePulls holds the pulls that stand in for tables. They run outside Step, which therefore never waits for an edge.
type rulePulls struct {
	// PullsDue receives a value whenever RunPull may have work.
	PullsDue chan struct{}

	pullMutex sync.Mutex
	revisions map[epochRevision]*revisionPulls
}

type epochRevision struct {
	epoch    traffic.Epoch
	revision uint64
}

type revisionPulls struct {
	firstUsedAt, lastUsedAt time.Time
	// results is indexed by pullRequest.formatKey. An element is nil until its pull has ended.
	results map[string]*queryResult
	queue   []pullRequest
}

type pullRequest struct {
	query.Request
	generation int64
}

func (r pullRequest) formatKey() string {
	return fmt.Sprint(r.generation, " ", formatRequest(r.Request))
}

// findPulledAnswer returns the result of the pull of request for the given revision of its epoch, or queues it and returns errPullPending.
func (p *rulePulls) findPulledAnswer(request pullRequest, revision uint64, now time.Time) (*query.Answer, error) {
	p.pullMutex.Lock()
	defer p.pullMutex.Unlock()
	pulls := p.revisions[epochRevision{*request.Epoch, revision}]
	if pulls == nil {
		pulls = &revisionPulls{firstUsedAt: now, results: map[string]*queryResult{}}
		p.revisions[epochRevision{*request.Epoch, revision}] = pulls
	}
	pulls.lastUsedAt = now
	key := request.formatKey()
	switch result, isQueued := pulls.results[key]; {
	case result != nil:
		if errors.Is(result.err, query.ErrUnavailable) {
			delete(pulls.results, key)
		}
		return result.answer, result.err
	case !isQueued && now.Sub(pulls.firstUsedAt).Abs() >= tableTimeout:
		pulls.results[key] = nil
		pulls.queue = append(pulls.queue, request)
		wait.SendSignal(p.PullsDue)
	}
	return nil, errPullPending
}

// dropUnusedPulls keeps firstUsedAt, so that an epoch that waits for its turn does not wait for tableTimeout again.
func (p *rulePulls) dropUnusedPulls(now time.Time) {
	p.pullMutex.Lock()
	defer p.pullMutex.Unlock()
	for key, pulls := range p.revisions {
		if idleTime := now.Sub(pulls.lastUsedAt).Abs(); idleTime > resolvedRetention {
			delete(p.revisions, key)
		} else if idleTime > unusedPullTimeout && len(pulls.results) > 0 {
			// A pull that is running stores its result in the replaced value.
			p.revisions[key] = &revisionPulls{firstUsedAt: pulls.firstUsedAt, lastUsedAt: pulls.lastUsedAt, results: map[string]*queryResult{}}
		}
	}
}

// RunPull runs one queued pull, of the newest epoch that has any.
func (m *Manager) RunPull(ctx context.Context) error {
	p := &m.rulePulls
	p.pullMutex.Lock()
	defer p.pullMutex.Unlock()
	var newest epochRevision
	for key, pulls := range p.revisions {
		if len(pulls.queue) > 0 && cmp.Or(cmp.Compare(key.epoch, newest.epoch), cmp.Compare(key.revision, newest.revision)) > 0 {
			newest = key
		}
	}
	pulls := p.revisions[newest]
	if pulls == nil {
		return nil
	}
	request := pulls.queue[0]
	pulls.queue = pulls.queue[1:]
	p.pullMutex.Unlock()
	answer, err := m.Querier.Query(ctx, request.Request)
	p.pullMutex.Lock()
	pulls.results[request.formatKey()] = &queryResult{answer, err}
	wait.SendSignal(p.PullsDue)
	return nil
}
