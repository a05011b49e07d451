package testcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// CatalogLog is the stored changes of one shard, without the fields that describe when that shard applied them.
type CatalogLog []LogEntry

// LogEntry is a change, and its JSON without the alert rules.
type LogEntry struct {
	catalog.Change
	Encoded string
}

// CountCommonEntries returns the length of the longest prefix of both logs.
func (l CatalogLog) CountCommonEntries(other CatalogLog) (count int) {
	for count < min(len(l), len(other)) && l[count].Encoded == other[count].Encoded && l.hasSameRules(other, count) {
		count++
	}
	return count
}

// hasSameRules compares the alert rules of the entries at index. A log may lack them only if a later entry of its own has replaced them.
func (l CatalogLog) hasSameRules(other CatalogLog, index int) bool {
	isReplaced := func(log CatalogLog) bool {
		return log[index].AlertRules == nil && slices.ContainsFunc(log[index:], func(entry LogEntry) bool { return entry.AlertRules != nil })
	}
	return reflect.DeepEqual(l[index].AlertRules, other[index].AlertRules) || isReplaced(l) || isReplaced(other)
}

// IsPrefixOf reports whether other starts with every entry of l.
func (l CatalogLog) IsPrefixOf(other CatalogLog) bool { return l.CountCommonEntries(other) == len(l) }

// CheckNoFork returns an error with the first entries that differ, unless one log is a prefix of the other.
func (l CatalogLog) CheckNoFork(other CatalogLog) error {
	if index := l.CountCommonEntries(other); index < min(len(l), len(other)) {
		return fmt.Errorf("the catalog has forked:\n\t%s\n\t%s", l[index].Encoded, other[index].Encoded)
	}
	return nil
}

// FindLongestLog returns the first of logs with the most entries.
func FindLongestLog(logs ...CatalogLog) CatalogLog {
	return slices.MaxFunc(logs, func(a, b CatalogLog) int { return len(a) - len(b) })
}

// ReadCatalogLog returns the log of the node's shard, which may be a copy. It fails unless the node reaches a quorum at once.
func (n *Node) ReadCatalogLog() (log CatalogLog, _ error) {
	if n.peers == nil {
		n.peers = peer.NewPool(n.loadReplicaConfig().DialOptions, nil)
	}
	source := member.NewActivationClient(n.peers, "", n.Config.Peer.Address(), nil)
	ctx, cancel := context.WithTimeout(n.cluster.t.Context(), 10*time.Millisecond)
	defer cancel()
	for request := (&peerpb.CatalogVersion{FeatureVersion: catalog.FeatureVersion}); ; {
		changes, err := peercall.ReadChanges.Call(ctx, source, request)
		if err != nil || len(changes) == 0 {
			return log, err
		}
		for _, change := range changes {
			change.OpenEpoch, change.Delay, change.RosterChangeCount = 0, nil, 0
			withoutRules := change
			withoutRules.AlertRules = nil
			encoded, err := json.Marshal(withoutRules)
			if err != nil {
				return nil, err
			}
			log, request.Version = append(log, LogEntry{change, string(encoded)}), change.Version
		}
	}
}

// ReadShardLog is Node.ReadCatalogLog on the first coordinator of shard that replies.
func (c *Cluster) ReadShardLog(shard int) (log CatalogLog, err error) {
	err = fmt.Errorf("no coordinator of shard %d runs", shard)
	for _, n := range c.Shards[shard] {
		if n.IsRunning() && err != nil {
			log, err = n.ReadCatalogLog()
		}
	}
	return log, err
}
