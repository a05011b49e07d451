package edge

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// rejoinRetryDelay follows a failure to read the join token or to write the data directory.
const rejoinRetryDelay = time.Second

// maxLostEpochGap is the largest difference of successive lost epochs that share a request. Each request uses a count of the join token.
const maxLostEpochGap = 30

// removal is a coordinator's statement that it has not expected an edge since endTime, on the monotonic clock.
type removal struct {
	edge    traffic.EdgeID
	endTime time.Time
	stated  credential.Removal
}

// noteRemoval passes a removal to the goroutine of startRejoining or to finishLeave, if that is idle. The uplink repeats it.
func (e *edge) noteRemoval(edge traffic.EdgeID, stated credential.Removal) {
	select {
	case e.removals <- removal{edge, time.Now().Add(-stated.Age), stated}:
	default:
	}
}

// startRejoining makes a host with a join token join as a new edge whenever its edge is removed, and repeat a join that a
// recovery has lost, since it still carries traffic. The inputs count on meanwhile. That ends with ctx, and stop waits for it.
func (e *edge) startRejoining(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() {
		tokenChecks := time.NewTicker(tokenCheckInterval)
		defer tokenChecks.Stop()
		for e.Join != nil && ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-tokenChecks.C:
				e.checkJoinToken()
			case removed := <-e.removals:
				if removed.edge != traffic.EdgeID(e.edgeID.Load()) || ctx.Err() != nil {
					continue
				}
				if lost, isLost := e.findLostCredential(removed.stated); isLost {
					e.regainEnrollment(ctx, lost)
				} else {
					e.rejoinCluster(ctx, removed.endTime, &worker)
				}
			}
		}
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

// rejoinPlan holds the dates of a host whose edge was removed.
type rejoinPlan struct {
	// start dates the new edge.
	start join.Start
	// lostSpans have the epochs before start that are spooled, or in which starts have failed. The cluster accepts their summaries from neither edge.
	lostSpans []lostSpan
}

// lostSpan is the epochs of one request of join.Client.RetireEpochs.
type lostSpan struct {
	first, last traffic.Epoch
	loads       []traffic.EpochLoad
}

// planRejoin dates the new edge from the first traffic of this boot that the host knows of, by firstStart, by its failed
// starts or by the pending epochs of stored, which may be nil. That is not before endTime, the end of the removed edge.
func (c *Config) planRejoin(firstStart join.Start, endTime time.Time, stored *spool.Spool) *rejoinPlan {
	client := c.newJoinClient()
	now, uptime := c.Now(), c.ReadUptime().Elapsed
	// The removed edge is expected in the epochs of earlier failed starts.
	pending := client.ListFailedEpochs(traffic.EpochAt(now.Add(traffic.ClockTolerance-time.Since(endTime))), traffic.EpochAt(now))
	if stored != nil {
		pending = append(pending, stored.PendingEpochs()...)
	}
	slices.Sort(pending)
	age := uptime - firstStart.Elapsed
	if index := slices.IndexFunc(pending, func(epoch traffic.Epoch) bool { return now.Sub(epoch.End()) < min(uptime, time.Since(endTime)) }); index >= 0 {
		age = max(age, now.Sub(pending[index].Start()))
	}
	plan := &rejoinPlan{start: client.ComputeStart(now, min(age, time.Since(endTime)))}
	lostCount, _ := slices.BinarySearch(pending, plan.start.Epoch)
	for epochs := pending[:lostCount]; len(epochs) > 0; {
		count := 1
		for count < len(epochs) && epochs[count]-epochs[count-1] <= maxLostEpochGap {
			count++
		}
		plan.lostSpans = append(plan.lostSpans, lostSpan{epochs[0], epochs[count-1], readPeakLoads(stored, epochs[:count])})
		epochs = epochs[count:]
	}
	return plan
}

// readPeakLoads returns the largest totals of the epochs that have a whole summary in stored, which may be nil. One load weighs
// every epoch of a span, and one that is too low would overstate the counted share of the traffic.
func readPeakLoads(stored *spool.Spool, epochs []traffic.Epoch) (loads []traffic.EpochLoad) {
	for index := 0; stored != nil && index < len(epochs); index++ {
		data, isHeld, _ := stored.ReadPending(epochs[index]) // An epoch that cannot be read has no load.
		if isHeld && data != nil {
			data = decodeHeldSummary(data).summary
		}
		whole, err := summary.Parse(data)
		for direction := traffic.Ingress; err == nil && direction < traffic.DirectionCount; direction++ {
			sealed := whole.SelectDirection(direction)
			if sealed == nil || sealed.Missing != "" {
				continue
			}
			peakIndex := slices.IndexFunc(loads, func(load traffic.EpochLoad) bool { return load.Direction == direction })
			if peakIndex < 0 {
				peakIndex, loads = len(loads), append(loads, traffic.EpochLoad{Direction: direction})
			}
			peak := &loads[peakIndex]
			peak.PacketCount, peak.ByteCount = max(peak.PacketCount, sealed.PacketCount), max(peak.ByteCount, sealed.ByteCount)
		}
	}
	return loads
}

// renewRequest stores the requests of plan in place of the credential. If it cannot, it makes one attempt to have the host expected.
func (c *Config) renewRequest(ctx context.Context, plan *rejoinPlan) (err error) {
	client := c.newJoinClient()
	// The removed edge may be covered in the lost epochs, by the summaries of a clone.
	for len(plan.lostSpans) > 0 && err == nil {
		span, now := plan.lostSpans[0], c.Now()
		if err = client.RetireEpochs(client.ComputeStart(now, now.Sub(span.first.Start())), uint32(span.last-span.first+1), span.loads); err == nil {
			plan.lostSpans = plan.lostSpans[1:]
		}
	}
	if err == nil {
		err = client.Renew(c.Join.Name, plan.start)
	}
	if err != nil {
		c.Logger.Error("store the request to join", "error", err, "announcement_error", client.SendWithoutCredential(ctx, c.Join.Name, plan.start))
	}
	return err
}

// rejoinCluster replaces the edge's identity. background sends the requests for the lost epochs.
func (e *edge) rejoinCluster(ctx context.Context, endTime time.Time, background *sync.WaitGroup) {
	e.Logger.Warn("the edge was removed, and its host still runs; joining as a new edge")
	// The plan needs the pending epochs of earlier runs, and its requests need the disk anyway.
	for e.spool.IsDetached() {
		if !wait.Sleep(ctx, rejoinRetryDelay) {
			return
		}
	}
	plan := e.planRejoin(e.firstStart, endTime, e.spool)
	for e.renewRequest(ctx, plan) != nil {
		if !wait.Sleep(ctx, rejoinRetryDelay) {
			return
		}
	}
	client := e.newJoinClient()
	background.Go(func() { sendLeaves(ctx, client) })
	for {
		joined, err := client.Join(ctx)
		if err == nil {
			e.replaceIdentity(joined)
			return
		}
		if !wait.Sleep(ctx, rejoinRetryDelay) {
			return
		}
		e.Logger.Error("join as a new edge", "error", err)
	}
}

func (e *edge) replaceIdentity(joined credential.Credential) {
	e.edgeID.Store(uint32(joined.EdgeID))
	e.samples.responder.SetEdge(joined.EdgeID)
	e.uplink.SetCredential(joined)
	e.storeOwner(joined)
}

// findLostCredential returns the stored credential, if stated shows that a recovery has lost its join.
func (c *Config) findLostCredential(stated credential.Removal) (_ credential.Credential, isLost bool) {
	stored, err := c.newJoinClient().LoadCredential()
	return stored, err == nil && stated.IsLoss(stored.FirstEpoch, c.Now())
}

// repeatJoin is join.Client.RepeatJoin from the first epoch of lost.
func (c *Config) repeatJoin(ctx context.Context, lost credential.Credential) (credential.Credential, error) {
	c.Logger.Warn("a recovery has lost the host's join; repeating it", "edge_id", lost.EdgeID, "first_epoch", lost.FirstEpoch)
	client, now := c.newJoinClient(), c.Now()
	return client.RepeatJoin(ctx, lost, client.ComputeStart(now, max(now.Sub(lost.FirstEpoch.Start()), 0)))
}

// regainEnrollment is repeatJoin for a running edge. After a failure, the uplink reports the loss again.
func (e *edge) regainEnrollment(ctx context.Context, lost credential.Credential) {
	if joined, err := e.repeatJoin(ctx, lost); err != nil {
		e.Logger.Error("repeat the join", "error", err)
	} else if joined.EdgeID != lost.EdgeID {
		e.replaceIdentity(joined)
	}
}
