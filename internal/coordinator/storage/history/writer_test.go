package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// backlogFixture is a store whose summaries arrive while a Writer runs, in virtual time.
type backlogFixture struct {
	*lateFixture
	// mutex protects progress and the fields below.
	mutex  sync.Mutex
	random *rand.Rand
	// accepted has the edges of each epoch that have ever had a summary, and loadCounts the calls of LoadEpoch.
	accepted   map[traffic.Epoch][]uint32
	loadCounts map[traffic.Epoch]int
	// failureShare of the commands fail, before or after they are applied.
	failureShare float64
	// unreadableEpoch makes LoadEpoch fail at once. Any other epoch takes at least loadTime.
	unreadableEpoch traffic.Epoch
	loadTime        time.Duration
}

// runBacklogTest calls test with a shard that has ended epochCount epochs, has no summary yet, and expects backfill.
func runBacklogTest(t *testing.T, epochCount traffic.Epoch, seed uint64, test func(*backlogFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &backlogFixture{
			lateFixture: newLateFixture(t), random: rand.New(rand.NewPCG(seed, 0)),
			accepted: map[traffic.Epoch][]uint32{}, loadCounts: map[traffic.Epoch]int{},
		}
		f.progress.Last, f.progress.Cutoff, f.progress.IsReconnecting = firstEpoch+epochCount-1, firstEpoch, true
		f.writer.WorkerCount, f.writer.Propose = 3, f.proposeSlowly
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		changed := make(chan struct{})
		running.Go(func() {
			for ctx.Err() == nil {
				if err := f.writer.Run(ctx, f.db, f.readProgress, changed); ctx.Err() == nil && !errors.Is(err, errInterrupted) {
					t.Errorf("Run() = %v", err)
					return
				}
			}
		})
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(settlingTime) {
				select {
				case changed <- struct{}{}:
				default:
				}
			}
		})
		test(f)
	})
}

// sleepRandomly sleeps for up to limit, and returns a number in [0, 1).
func (f *backlogFixture) sleepRandomly(limit time.Duration) float64 {
	f.mutex.Lock()
	duration, number := time.Duration(f.random.Int64N(int64(limit))), f.random.Float64()
	f.mutex.Unlock()
	time.Sleep(duration)
	return number
}

func (f *backlogFixture) proposeSlowly(ctx context.Context, command []byte) error {
	number := f.sleepRandomly(10 * time.Millisecond)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if number < f.failureShare/2 {
		return errInterrupted
	} else if err := f.applyCommand(ctx, command); err != nil || number >= f.failureShare {
		return err
	}
	return errInterrupted
}

func (f *backlogFixture) readProgress() (Progress, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	progress := f.progress
	progress.Now = time.Now()
	unreadableEpoch, loadTime := f.unreadableEpoch, f.loadTime
	progress.LoadEpoch = func(_ context.Context, epoch traffic.Epoch, isLate bool) (Source, error) {
		if epoch == unreadableEpoch {
			return nil, errInterrupted
		}
		time.Sleep(loadTime)
		f.sleepRandomly(100 * time.Millisecond)
		f.mutex.Lock()
		f.loadCounts[epoch]++
		f.mutex.Unlock()
		var ids []traffic.EdgeID
		var edges []traffic.Edge
		for _, edge := range testRoster.ListEdges(aggregate.Scope{}) {
			if (isLate || epoch >= progress.Cutoff) && progress.Feed.Find(epoch).Stored.Contains(uint32(edge.ID)) {
				ids, edges = append(ids, edge.ID), append(edges, edge)
			}
		}
		switch {
		case !isLate:
			return f.mergeSummaries(epoch, testRoster, ids), nil
		case len(ids) == 0:
			return nil, nil
		}
		return f.mergeSummaries(epoch, aggregate.NewRoster(edges), ids), nil
	}
	return progress, nil
}

// addSummary stores the summary of edge, and makes backfills those of the progress.
func (f *backlogFixture) addSummary(epoch traffic.Epoch, edge uint32, backfills ...Range) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	entry := f.progress.Feed.Find(epoch)
	entry.Stored = roaring.Or(entry.Stored, roaring.BitmapOf(edge))
	f.progress.Feed, f.progress.Backfills, f.accepted[epoch] = f.progress.Feed.Put(entry), backfills, append(f.accepted[epoch], edge)
}

func (f *backlogFixture) endBackfill() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.progress.Backfills, f.progress.IsReconnecting = nil, false
}

// advanceCutoff deletes the recorded epochs before target, and compacts some recorded late minutes, as the store does.
func (f *backlogFixture) advanceCutoff(target traffic.Epoch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stored := f.progress.Feed
	for unit := range ScanUnits(stored, f.progress.Cutoff) {
		isRecorded, err := unit.IsRecorded(f.db)
		testkit.RequireNoError(f, err)
		if !unit.period.isLate() && !isRecorded {
			target = min(target, unit.First)
		} else if unit.period.isLate() && isRecorded && unit.Last < f.progress.Cutoff && f.random.IntN(10) == 0 {
			for entry := range unit.Entries.All() {
				emptied := feed.NewEntry(entry.Epoch)
				emptied.CompactedRevision = entry.Revision()
				stored = stored.Put(emptied)
			}
		}
	}
	target = max(target, f.progress.Cutoff)
	f.progress.Feed, f.progress.Cutoff = stored.Delete(f.progress.Cutoff, target), target
}

// checkRange checks that the answer for epochs counts no more than the accepted summaries, and names no edge with a further
// one as no_summary. It reports whether the answer has them all.
func (f *backlogFixture) checkRange(epochs Range) (hasAll bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queriedFeed, hasAll = f.progress.Feed, true
	f.loadEpochForQuery = func(_ context.Context, epoch traffic.Epoch) (Source, error) {
		var ids []traffic.EdgeID
		for id := range roaring.Values(f.queriedFeed.From(f.progress.Cutoff).Find(epoch).Stored) {
			ids = append(ids, traffic.EdgeID(id))
		}
		return f.mergeSummaries(epoch, testRoster, ids), nil
	}
	for edge, region := range map[uint32]string{1: "east", 2: "west"} {
		acceptedCount := 0
		for epoch := epochs.First; epoch <= epochs.Last; epoch++ {
			acceptedCount += convertToBit(slices.Contains(f.accepted[epoch], edge))
		}
		request := query.Request{Dimension: traffic.Customer, Region: region}
		coveredCount, missing := f.expectExact(epochs, request), f.requireAnswer(epochs, request).Coverage.Missing
		if coveredCount > acceptedCount || coveredCount < acceptedCount && missing[0].Reason != traffic.ReasonNotRecorded {
			f.Fatalf("%v covers %d of %d summaries of edge %d, with the gaps %+v", epochs, coveredCount, acceptedCount, edge, missing)
		}
		hasAll = hasAll && coveredCount == acceptedCount
	}
	return hasAll
}

func TestBackfilledEpochsAreRecordedOnce(t *testing.T) {
	const epochCount, stride = 400, 12
	runBacklogTest(t, epochCount, 1, func(f *backlogFixture) {
		time.Sleep(5 * time.Second)
		for first := firstEpoch; first <= f.progress.Last; first += stride {
			span := Range{first, min(first+stride-1, f.progress.Last)}
			for edge := range uint32(2) {
				for epoch := span.First; epoch <= span.Last; epoch++ {
					f.addSummary(epoch, edge+1, span)
				}
				time.Sleep(4 * settlingTime)
			}
			f.advanceCutoff(first - retentionCount)
		}
		f.endBackfill()
		time.Sleep(2 * time.Second)
		if !f.checkRange(f.progress.Range) {
			t.Error("history lacks summaries 2 s after the backfill")
		}
		// The first epoch starts the index, and the newest are recorded while they are empty.
		for epoch := firstEpoch + 1; epoch <= f.progress.Last-maxLiveEpochCount; epoch++ {
			if f.loadCounts[epoch] != 1 {
				t.Fatalf("epoch %d was loaded %d times, expected once", epoch, f.loadCounts[epoch])
			}
		}
	})
}

func TestJobThatAlwaysFailsDoesNotStopNewEpochs(t *testing.T) {
	runBacklogTest(t, 10, 1, func(f *backlogFixture) {
		time.Sleep(5 * time.Second)
		f.mutex.Lock()
		f.unreadableEpoch, f.loadTime = firstEpoch+1, 4*settlingTime
		f.progress.Last += 2 * maxLiveEpochCount
		newEpochs := NewRange(f.progress.Last, 2*maxLiveEpochCount)
		f.mutex.Unlock()
		f.addSummary(f.unreadableEpoch, 1)
		for epoch := newEpochs.First; epoch <= newEpochs.Last; epoch++ {
			f.addSummary(epoch, 1)
		}
		time.Sleep(time.Minute)
		if !f.checkRange(newEpochs) {
			t.Error("history lacks the new epochs")
		}
	})
}

// Summaries arrive nearly in order or at any time, on both sides of a moving cutoff, while commands fail.
func TestConcurrentJobsCountEachSummaryOnce(t *testing.T) {
	const epochCount = 400
	for seed := range uint64(3) {
		runBacklogTest(t, epochCount, seed, func(f *backlogFixture) {
			random := rand.New(rand.NewPCG(seed, 1))
			var arrivals [epochCount][]func()
			for offset := range epochCount * 2 {
				epoch, edge := firstEpoch+traffic.Epoch(offset/2), uint32(1+offset%2)
				step := min(offset/2+random.IntN(20), epochCount-1)
				if random.IntN(4) == 0 {
					step = random.IntN(epochCount)
				}
				arrivals[step] = append(arrivals[step], func() {
					f.addSummary(epoch, edge, Range{firstEpoch + traffic.Epoch(step-10), firstEpoch + traffic.Epoch(step)})
				})
			}
			f.mutex.Lock()
			f.failureShare = 0.02
			f.mutex.Unlock()
			for step, calls := range arrivals {
				for _, addSummary := range calls {
					addSummary()
				}
				time.Sleep(200 * time.Millisecond)
				f.advanceCutoff(firstEpoch + traffic.Epoch(step-15))
				first := firstHour + 6*traffic.Epoch(random.IntN(epochCount/6))
				if step%10 == 0 {
					f.checkRange([]Range{f.progress.Range, FindMinute(first), {first, f.progress.Last}}[step%3])
				}
			}
			f.endBackfill()
			time.Sleep(10 * time.Second)
			if !f.checkRange(f.progress.Range) {
				index, _ := readIndex(f.db)
				t.Errorf("with seed %d, history lacks summaries at the end, and has the index %v", seed, index)
			}
		})
	}
}
