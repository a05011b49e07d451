package relay

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file collects feeds into bundles. It reads no wall clock, and knows no leader: an edge feeds on its leader's channel.

const (
	// Once half of the expected edges have fed, a batch closes after quietTimeout without another feed.
	quietTimeout = 200 * time.Millisecond
	// earlyQuietTimeout applies before that. It covers an edge whose clock is ahead by traffic.ClockTolerance.
	earlyQuietTimeout = 600 * time.Millisecond
	// batchTimeout closes a batch that long after its first feed. A site whose edges seal slowly still gets one bundle.
	batchTimeout = 1200 * time.Millisecond
	// maxRebuildCount limits the bundles that follow a refusal of the same feeds.
	maxRebuildCount = 2
)

// member is a valid feed that has no outcome yet.
type member struct {
	connection *edgeConnection
	feed       *bundle.Feed
	tag        []byte
}

// batch is the feeds of one epoch that no bundle has yet. Those that arrive after it has closed start the next.
type batch struct {
	members  []member
	edges    map[traffic.EdgeID]bool
	timer    *time.Timer
	deadline time.Time
	// hasExpectedMember is set if a member's connection has also fed the epoch before.
	hasExpectedMember bool
}

type sentBundle struct {
	members      []member
	rebuildCount int
}

// bundler holds the feeds of one coordinatorStream. It is safe for concurrent use.
type bundler struct {
	stream *coordinatorStream

	// mutex protects the fields below. It is taken before the mutex of the stream or of an edge's connection.
	mutex sync.Mutex
	// feederCounts has the number of open connections by their fedEpoch. The edges that epoch e expects are those of e-1.
	feederCounts map[traffic.Epoch]int
	batches      map[traffic.Epoch]*batch
	sent         map[uint64]sentBundle
	lastBundleID uint64
}

func newBundler(stream *coordinatorStream) *bundler {
	return &bundler{stream: stream, feederCounts: map[traffic.Epoch]int{}, batches: map[traffic.Epoch]*batch{}, sent: map[uint64]sentBundle{}}
}

// setFedEpoch needs b.mutex to be held.
func (b *bundler) setFedEpoch(connection *edgeConnection, epoch traffic.Epoch) {
	if previous := connection.fedEpoch; previous != 0 {
		if b.feederCounts[previous]--; b.feederCounts[previous] == 0 {
			delete(b.feederCounts, previous)
		}
	}
	if connection.fedEpoch = epoch; epoch != 0 {
		b.feederCounts[epoch]++
	}
}

// removeEdge makes no later batch wait for a connection that has ended.
func (b *bundler) removeEdge(connection *edgeConnection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.setFedEpoch(connection, 0)
}

// addFeed runs on the goroutine of connection, so the feeds of a site are validated in parallel.
func (b *bundler) addFeed(connection *edgeConnection, received *ingestpb.RelayFeed) {
	epoch := traffic.Epoch(received.GetEpoch())
	feed, err := bundle.ParseFeed(received.GetData())
	if err == nil && (feed.Edge != connection.edge || feed.Epoch != epoch || len(received.GetTag()) != relaylink.TagBytes) {
		err = fmt.Errorf("the feed is of edge %d and epoch %d, and has a tag of %d bytes", feed.Edge, feed.Epoch, len(received.GetTag()))
	}
	if err != nil {
		b.stream.relay.refusalLog.Do(func() {
			b.stream.relay.Logger.Warn("feed refused", "edge", connection.edge, "epoch", epoch, "error", err)
		})
		b.returnFeed(connection, epoch)
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	open := b.batches[epoch]
	// A second process with the edge's credential sends its summary, and the coordinator detects the conflict.
	if open != nil && open.edges[connection.edge] {
		b.returnFeed(connection, epoch)
		return
	}
	if open == nil {
		open = &batch{edges: map[traffic.EdgeID]bool{}, deadline: time.Now().Add(batchTimeout)}
		open.timer = time.AfterFunc(batchTimeout, func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.closeBatch(epoch, open)
		})
		b.batches[epoch] = open
	}
	open.members, open.edges[connection.edge] = append(open.members, member{connection, feed, received.GetTag()}), true
	open.hasExpectedMember = open.hasExpectedMember || connection.fedEpoch == epoch-1
	b.setFedEpoch(connection, epoch)
	switch awaitedCount := b.feederCounts[epoch-1]; {
	case len(open.members) >= computeBatchLength(len(open.members)+awaitedCount, open.hasExpectedMember):
		b.closeBatch(epoch, open)
	case awaitedCount <= b.feederCounts[epoch]:
		open.timer.Reset(min(quietTimeout, time.Until(open.deadline)))
	default:
		open.timer.Reset(min(earlyQuietTimeout, time.Until(open.deadline)))
	}
}

// computeBatchLength returns the members at which a batch closes, if expectedCount edges are in it or awaited.
// Equal parts leave no small rest: 513 edges make bundles of 257 and 256, and not one of 512 and a summary.
func computeBatchLength(expectedCount int, isKnown bool) int {
	if !isKnown {
		return bundle.MaxMemberCount
	}
	batchCount := (expectedCount + bundle.MaxMemberCount - 1) / bundle.MaxMemberCount
	return (expectedCount + batchCount - 1) / batchCount
}

// closeBatch does nothing if closed has been closed before. b.mutex must be held.
func (b *bundler) closeBatch(epoch traffic.Epoch, closed *batch) {
	if b.batches[epoch] == closed {
		closed.timer.Stop()
		delete(b.batches, epoch)
		go b.sendBundles(closed.members, 0)
	}
}

// sendBundles seals members into as few bundles as their feeds allow. It only computes, so nothing waits for it.
func (b *bundler) sendBundles(members []member, rebuildCount int) {
	var feeds []*bundle.Feed
	membersByFeed := map[*bundle.Feed]member{}
	for _, member := range members {
		// The coordinator would refuse the bundle for a closed channel. The edge feeds again on its next one.
		switch {
		case !member.connection.isOpen():
		case rebuildCount > maxRebuildCount:
			b.returnFeed(member.connection, member.feed.Epoch)
		default:
			feeds, membersByFeed[member.feed] = append(feeds, member.feed), member
		}
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Read never fails.
	random := rand.New(rand.NewChaCha8(seed))
	for group, sealed := range bundle.SealGroups(feeds, random) {
		if len(group) == 1 {
			b.returnFeed(membersByFeed[group[0]].connection, group[0].Epoch)
			continue
		}
		frame, sent := &ingestpb.RelayBundle{Tables: sealed.Tables, Records: sealed.Records}, sentBundle{rebuildCount: rebuildCount}
		for _, feed := range group {
			member := membersByFeed[feed]
			sent.members = append(sent.members, member)
			frame.ChannelIds, frame.Tags = append(frame.ChannelIds, member.connection.channelID), append(frame.Tags, member.tag...)
		}
		b.mutex.Lock()
		b.lastBundleID++
		frame.Id, b.sent[b.lastBundleID] = b.lastBundleID, sent
		b.mutex.Unlock()
		b.stream.relay.metrics.bundles.Inc()
		b.stream.sendBundle(frame)
	}
}

// handleResult returns or rebuilds the members that the coordinator has not acknowledged.
func (b *bundler) handleResult(result *ingestpb.BundleResult) {
	b.mutex.Lock()
	sent := b.sent[result.GetId()]
	delete(b.sent, result.GetId())
	b.mutex.Unlock()
	selectMembers := func(indexes []uint32) (selected []member) {
		for _, index := range indexes {
			if int(index) < len(sent.members) {
				selected = append(selected, sent.members[index])
			}
		}
		return selected
	}
	returned, remaining := selectMembers(result.GetReturnedIndexes()), selectMembers(result.GetRebuildIndexes())
	b.stream.relay.metrics.bundledFeeds.Add(float64(max(0, len(sent.members)-len(returned)-len(remaining))))
	for _, member := range returned {
		b.returnFeed(member.connection, member.feed.Epoch)
	}
	if len(returned) > 0 {
		b.stream.relay.refusalLog.Do(func() {
			b.stream.relay.Logger.Info("the coordinator has left edges out of a bundle; they send their summaries", "edge_count", len(returned), "detail", result.GetDetail())
		})
	}
	if len(remaining) > 0 {
		go b.sendBundles(remaining, sent.rebuildCount+1)
	}
}

// returnFeed has the edge send its summary of epoch.
func (b *bundler) returnFeed(connection *edgeConnection, epoch traffic.Epoch) {
	b.stream.relay.metrics.returnedFeeds.Inc()
	connection.send(&ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_ReturnedEpoch{ReturnedEpoch: int64(epoch)}})
}
