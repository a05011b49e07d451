package main

import (
	"context"
	"encoding/binary"
	"log"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/edge/uplink"
	"github.com/rivermark/sketchmon/internal/lab/dataset"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// preparedSpool is an uplink.Spool that makes each summary from a template, since six hours of 4,000 spools take 32 GB.
type preparedSpool struct {
	sender           spool.Sender
	lastBacklogEpoch traffic.Epoch
	// templates has the summary of each epoch modulo distinctEpochCount.
	templates [distinctEpochCount][]byte

	mutex sync.Mutex
	// pending ascends. It is replaced and never modified, so that it can be returned without a copy.
	pending []traffic.Epoch
	// retained has the epochs that a lost generation has acknowledged, each in the following one, until they are selected.
	retained []traffic.Epoch
}

func (s *preparedSpool) addEpochs(epochs history.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := slices.Clone(s.pending)
	for epoch := epochs.First; epoch <= epochs.Last; epoch++ {
		pending = append(pending, epoch)
	}
	slices.Sort(pending)
	s.pending = pending
}

func (s *preparedSpool) ListSendableEpochs() []traffic.Epoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pending
}

// Read replaces the edge and the epoch of a template, which follow its version and its directions.
func (s *preparedSpool) Read(epoch traffic.Epoch) ([]byte, error) {
	const prefixBytes = 2
	template := s.templates[epoch%distinctEpochCount]
	encoded := append(make([]byte, 0, len(template)+2*binary.MaxVarintLen64), template[:prefixBytes]...)
	rest := template[prefixBytes:]
	for _, field := range []uint64{uint64(s.sender.Edge), uint64(epoch)} {
		_, length := binary.Uvarint(rest)
		encoded, rest = binary.AppendUvarint(encoded, field), rest[length:]
	}
	return append(encoded, rest...), nil
}

func (s *preparedSpool) Resolve(epoch traffic.Epoch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, isPending := slices.BinarySearch(s.pending, epoch); isPending && index == 0 {
		s.pending = s.pending[1:]
	} else if isPending {
		s.pending = slices.Concat(s.pending[:index], s.pending[index+1:])
	}
	return nil
}

func (s *preparedSpool) Acknowledge(epoch traffic.Epoch, _ spool.Receipt) error {
	return s.Resolve(epoch)
}

func (s *preparedSpool) SelectRefill(isLost func(spool.Receipt) bool) (refillCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	selected := slices.DeleteFunc(s.retained, func(epoch traffic.Epoch) bool { return !isLost(spool.Receipt{Sender: s.sender, Epoch: epoch + 1}) })
	s.pending, s.retained = slices.Concat(selected, s.pending), nil
	return len(selected)
}

// findOldestEpoch returns the first epoch that the edge has yet to deliver, or fallback if that is earlier.
func (s *preparedSpool) findOldestEpoch(fallback traffic.Epoch) traffic.Epoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, epochs := range [][]traffic.Epoch{s.retained, s.pending} {
		if len(epochs) > 0 {
			return min(fallback, epochs[0])
		}
	}
	return fallback
}

func (s *preparedSpool) IsRetained(epoch traffic.Epoch) bool {
	return *isRestored && epoch <= s.lastBacklogEpoch
}

func (s *preparedSpool) Unseal(epoch traffic.Epoch) error { return s.Resolve(epoch) }

func (s *preparedSpool) HasHeld() bool { return false }

// fleet is the uplinks of all edges. Its slices are indexed like summaries.Edges.
type fleet struct {
	summaries *dataset.Dataset
	// backlog is the epochs of the outage. All later ones are live.
	backlog history.Range
	spools  []*preparedSpool
	uplinks []*uplink.Uplink
}

// startFleet connects the edges, whose spools start with firstEpoch.
func startFleet(summaries *dataset.Dataset, credentialDirectory string, firstEpoch traffic.Epoch) (*fleet, error) {
	f := &fleet{summaries: summaries}
	var credentials []credential.Credential
	for index, edge := range summaries.Edges {
		loaded, err := credential.Load(client.CredentialPath(credentialDirectory, edge.Name))
		if err != nil {
			return nil, err
		}
		spool := &preparedSpool{sender: spool.NewSender(loaded.EdgeID, loaded.Token, loaded.Authority)}
		for variant := range spool.templates {
			spool.templates[variant] = summaries.Epochs[variant][index]
		}
		credentials, f.spools = append(credentials, loaded), append(f.spools, spool)
	}
	f.backlog = history.Range{First: firstEpoch, Last: traffic.EpochAt(time.Now()) - 1}
	metrics := uplink.NewMetrics(nil)
	for index, spool := range f.spools {
		if *backfillDelay == 0 {
			spool.addEpochs(f.backlog)
		}
		if *isRestored {
			spool.retained, spool.pending, spool.lastBacklogEpoch = spool.pending, nil, f.backlog.Last
		}
		started, err := uplink.Start(uplink.Config{
			Credential: credentials[index], Spool: spool, Now: time.Now, Dial: network.DialTCP,
			Logger: slog.New(slog.DiscardHandler), Metrics: metrics,
			OnPlan:            func(traffic.Direction, []byte) {},
			OnListUpdate:      func(traffic.Direction, []byte) {},
			OnConfiguration:   func(*ingestpb.Configuration) {},
			OnStandingQueries: func(*querypb.StandingQueries) {},
			OnPull:            func(*querypb.PullRequest, func(*querypb.PullReply)) {},
			OnRefusal: func(epoch traffic.Epoch, reason string) {
				log.Printf("the summary of edge %d for epoch %d is refused: %s", spool.sender.Edge, epoch, reason)
			},
		})
		if err != nil {
			f.stop()
			return nil, err
		}
		f.uplinks = append(f.uplinks, started)
	}
	return f, nil
}

// sealEpochs adds each live epoch to the spools at its end, and the backlog after -backfill-delay, until ctx ends.
func (f *fleet) sealEpochs(ctx context.Context) {
	addEpochs := func(epochs history.Range) {
		for index, spool := range f.spools {
			spool.addEpochs(epochs)
			f.uplinks[index].NotifySealed()
		}
	}
	if *backfillDelay > 0 {
		defer time.AfterFunc(*backfillDelay, func() { addEpochs(f.backlog) }).Stop()
	}
	for epoch := f.backlog.Last + 1; wait.Sleep(ctx, time.Until(epoch.End())); epoch++ {
		addEpochs(history.Range{First: epoch, Last: epoch})
	}
}

// listPositions returns, in ascending order, each edge's first epoch of the backlog without an acknowledgement, or the backlog's end.
func (f *fleet) listPositions() (positions []traffic.Epoch) {
	for _, spool := range f.spools {
		positions = append(positions, spool.findOldestEpoch(f.backlog.Last+1))
	}
	slices.Sort(positions)
	return positions
}

func (f *fleet) stop() {
	var group sync.WaitGroup
	for _, started := range f.uplinks {
		group.Go(started.Close)
	}
	group.Wait()
}
