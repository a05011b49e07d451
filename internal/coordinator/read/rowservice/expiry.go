package rowservice

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	expiryInterval = time.Minute
	// expiryStep is the least that a horizon advances by age, which keeps range deletions few.
	expiryStep traffic.Epoch = 60
)

func (s *Service) runExpiry(ctx context.Context) {
	s.tasks.RepeatAsLeader(ctx, "delete expired sample rows", expiryInterval, commandTimeout, func(ctx context.Context) error {
		if !s.isActive() {
			s.metrics.storedBytes.Set(0)
			return nil
		}
		db := s.store.HistoryDB()
		horizons, err := rowstore.ReadHorizons(db)
		if err != nil {
			return err
		}
		first, exists, err := rowstore.FindFirstMinute(db)
		if err != nil || !exists {
			return err
		}
		// The cutoff, unlike the wall clock, cannot jump.
		cutoff := s.store.State().Cutoff
		target, storedBytes, err := chooseHorizons(horizons, first, cutoff, uint64(s.limits.FindHistoryBudget().RowBytes), func(candidate *rowpb.Horizons) (uint64, error) {
			return rowstore.EstimateBytes(db, candidate)
		})
		if s.metrics.storedBytes.Set(float64(storedBytes)); err != nil || target == nil {
			return err
		}
		return s.proposeCommand(ctx, &rowpb.Command{Horizons: target})
	})
}

// chooseHorizons returns the horizons that keep the retention and budgetBytes, or nil if current does. first is the first stored minute.
// Over the budget, both retentions shrink in proportion. The minutes from cutoff on always stay.
func chooseHorizons(current *rowpb.Horizons, first, cutoff traffic.Epoch, budgetBytes uint64, estimateBytes func(*rowpb.Horizons) (uint64, error)) (target *rowpb.Horizons, storedBytes uint64, err error) {
	for retention := samplerow.Retention; ; retention = retention * 15 / 16 {
		findHorizon := func(stored int64, age traffic.Epoch) int64 {
			if horizon := (cutoff - age) / expiryStep * expiryStep; horizon > first {
				return max(stored, int64(horizon))
			}
			return stored
		}
		target = &rowpb.Horizons{
			FirstMinute:     findHorizon(current.GetFirstMinute(), retention),
			FirstFineMinute: findHorizon(current.GetFirstFineMinute(), retention*samplerow.FineRetention/samplerow.Retention),
		}
		if storedBytes, err = estimateBytes(target); err != nil || storedBytes <= budgetBytes || retention < expiryStep {
			break
		}
	}
	if target.GetFirstMinute() == current.GetFirstMinute() && target.GetFirstFineMinute() == current.GetFirstFineMinute() {
		target = nil
	}
	return target, storedBytes, err
}
