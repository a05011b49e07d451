package uplink

import (
	"math"

	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// A refill sends a restored shard the acknowledged summaries that it may have lost. Generations are only
// compared for equality, so an edge that returns from a wrongly activated copy refills the live shard.

// refillMarginEpochCount allows for the error of the clock that has dated a backup. A surplus summary is a duplicate.
const refillMarginEpochCount = 6

// wrongLayerShard is Receipt.Shard of a summary that no shard has counted, because it did not fit the edge's layer.
// The host's next enrollment in that cluster adopts it.
const wrongLayerShard = math.MaxUint32

// readSummary is Spool.Read. isAdopted is set for a retained summary of the host's previous edge, which the result has as the present edge's.
func (u *Uplink) readSummary(epoch traffic.Epoch) (data []byte, isAdopted bool, err error) {
	if data, err = u.config.Spool.Read(epoch); data == nil || !u.config.Spool.IsRetained(epoch) {
		return data, false, err
	}
	edge := u.credential.Load().EdgeID
	if header, parseErr := summary.ParseHeader(data); parseErr == nil && header.Edge != edge {
		data, err = summary.ReplaceIdentity(data, edge, epoch)
		isAdopted = true
	}
	return data, isAdopted, err
}

func (u *Uplink) identifySender() spool.Sender {
	current := u.credential.Load()
	return spool.NewSender(current.EdgeID, current.Token, current.Authority)
}

// newReceipt describes an acknowledgement of epoch that l has just received. u.mutex must not be held.
func (u *Uplink) newReceipt(l *link, epoch traffic.Epoch, activation *ingestpb.Activation) spool.Receipt {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	// A date that is too early would exclude the summary from a refill, so no single clock decides it.
	receipt := spool.Receipt{
		Sender: u.identifySender(), Shard: activation.GetShard(), Generation: activation.GetGeneration(),
		Epoch: max(epoch+1, traffic.EpochAt(u.config.Now())),
	}
	if !l.clock.receivedAt.IsZero() {
		receipt.Epoch = max(receipt.Epoch, traffic.EpochAt(l.clock.estimateTime()))
	}
	if activation == nil { // Release 94e35a2e states none.
		receipt.Shard = l.leadership.GetShard()
	}
	return receipt
}

// mayBeLost reports whether the shard of receipt may lack the summary, or is lost itself. activations is Configuration.activations.
func mayBeLost(receipt spool.Receipt, activations []*ingestpb.Activation) bool {
	var last *ingestpb.Activation
	for _, activation := range activations {
		if activation.GetShard() == receipt.Shard {
			last = activation
		}
	}
	if last == nil && len(activations) > 0 {
		return true
	}
	switch receipt.Generation {
	case last.GetGeneration():
		return false
	case last.GetPreviousGeneration():
		return receipt.Epoch >= traffic.Epoch(last.GetLostEpoch())-refillMarginEpochCount
	default:
		// lost_epoch does not describe what the previous generation had lost itself, or never had.
		return true
	}
}

// selectRefill applies the activations of the leader's configuration. The summaries of
// an earlier identity of the host are left out unless its layer has refused them, also one with the same edge ID in another cluster.
func (u *Uplink) selectRefill(activations []*ingestpb.Activation) {
	sender := u.identifySender()
	refillCount := u.config.Spool.SelectRefill(func(receipt spool.Receipt) bool {
		if receipt.Shard == wrongLayerShard {
			return receipt.Sender.Edge != sender.Edge && receipt.Sender.AuthorityChecksum == sender.AuthorityChecksum
		}
		return receipt.Sender.IsSameEdge(sender) && mayBeLost(receipt, activations)
	})
	u.activations.Store(&activations)
	if refillCount > 0 {
		u.config.Logger.Info("sending summaries again, since the shard was restored or the edge has left the wrong layer", "summary_count", refillCount)
	}
}

// HasSelectedRefill reports whether a leader has stated its activations, from which the spool's refill follows.
func (u *Uplink) HasSelectedRefill() bool { return u.activations.Load() != nil }
