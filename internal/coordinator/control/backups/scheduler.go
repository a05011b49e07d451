package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

const (
	// startDelay lets a coordinator join its shard. The delay after a failure starts there, and doubles up to maxRetryDelay.
	startDelay, maxRetryDelay = 10 * time.Second, 10 * time.Minute
	// pollInterval bounds how long a step of the clock goes unnoticed.
	pollInterval = time.Minute
)

// Dependencies are those of a Scheduler.
type Dependencies struct {
	Shard int
	// Member is the coordinator whose state is copied.
	Member replica.Config
	// ListMembers returns the members of the shard.
	ListMembers func() []replica.MemberStatus
	// WaitForIdleTime returns once reading the state would delay no live answer.
	WaitForIdleTime func(context.Context) error
	ReadClock       func() time.Time
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// Status is the outcome of a coordinator's scheduled backups so far.
type Status struct {
	// Time is the start of its newest stored backup, or zero. Err is that of the last attempt.
	Time time.Time
	Err  error
}

// Scheduler takes a backup whenever the newest one is older than the interval.
type Scheduler struct {
	Dependencies
	config Config
	status atomic.Pointer[Status]
	usage  usage
	// isDeletionDue is set only once the member has given this process its state. A restore drill has the
	// live coordinator's owner but refuses that, and so never deletes the blocks of that one's running backup.
	isDeletionDue bool
}

// NewScheduler returns a scheduler that does nothing unless config.IsSet.
func NewScheduler(config Config, dependencies Dependencies) *Scheduler {
	s := &Scheduler{Dependencies: dependencies, config: config}
	s.status.Store(&Status{})
	factory := promauto.With(s.Registerer)
	const prefix = "sketchmon_coordinator_backup_"
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "timestamp_seconds", Help: "The start of this coordinator's newest scheduled backup, or 0."},
		func() float64 { return float64(max(s.status.Load().Time.Unix(), 0)) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "interval_seconds", Help: "The interval at which the shard expects backups, or 0 if it expects none."},
		func() float64 { return s.findExpectedInterval().Seconds() })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "sent_bytes_total", Help: "Bytes that scheduled backups have written to their destination."},
		func() float64 { return float64(s.usage.sentBytes.Load()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "repaired_blocks_total", Help: "Stored blocks that a backup could not read back, and has written again."},
		func() float64 { return float64(s.usage.repairedCount.Load()) })
	return s
}

// findExpectedInterval returns this coordinator's interval, or else the longest that a member has published, or 0.
// A published one outlasts its coordinator and that one's file, so backups cannot end unreported.
func (s *Scheduler) findExpectedInterval() (longest time.Duration) {
	if s.config.IsSet() {
		return s.config.selectInterval()
	}
	for _, member := range s.ListMembers() {
		interval, _ := time.ParseDuration(member.Metadata[IntervalKey]) // A member that has never had a schedule publishes none.
		longest = max(longest, interval)
	}
	return longest
}

// ReadStatus returns nil if the shard expects no backups.
func (s *Scheduler) ReadStatus() *Status {
	if s.findExpectedInterval() == 0 {
		return nil
	}
	return s.status.Load()
}

// Run takes backups until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	for delay, retryDelay := startDelay, startDelay; s.config.IsSet() && wait.Sleep(ctx, delay); {
		status := *s.ReadStatus()
		if remaining := s.findRemainingTime(status.Time); remaining > 0 && status.Err == nil {
			delay = min(remaining, pollInterval)
			continue
		}
		// Each attempt reads the credentials anew.
		repository, err := Open(ctx, s.config, s.Shard, s.Member)
		if err == nil {
			err = s.takeDueBackup(ctx, repository, s.readState, &status.Time)
		}
		if status.Err = err; err == nil {
			delay, retryDelay = 0, startDelay
		} else if ctx.Err() == nil {
			delay, retryDelay = retryDelay, min(2*retryDelay, maxRetryDelay, s.config.selectInterval())
			s.Logger.Error("take a scheduled backup", "error", status.Err, "retry_delay", delay)
		}
		s.status.Store(&status)
	}
}

// findRemainingTime returns the time until the backup after the one of newest is due. One that is dated in the future counts for nothing.
func (s *Scheduler) findRemainingTime(newest time.Time) time.Duration {
	if age := s.ReadClock().Sub(newest); age >= 0 {
		return s.config.selectInterval() - age
	}
	return 0
}

// takeDueBackup sets newest from the destination, and then takes a backup if one is due.
func (s *Scheduler) takeDueBackup(ctx context.Context, repository *Repository, readState source, newest *time.Time) error {
	start := s.ReadClock().Truncate(time.Second)
	stored, _, err := repository.readNewestManifest(ctx, start)
	if err != nil {
		return err
	}
	var failure transferError
	if *newest = stored; s.findRemainingTime(stored) <= 0 {
		sentBytes := s.usage.sentBytes.Load()
		if err = repository.takeBackup(ctx, start, s.config.selectInterval(), readState, &s.usage); err == nil {
			*newest = start
			s.Logger.Info("stored a scheduled backup", "id", Backup{start, repository.owner}.FormatID(),
				"duration", s.ReadClock().Sub(start), "sent_bytes", s.usage.sentBytes.Load()-sentBytes)
		} else if !errors.As(err, &failure) {
			return err
		}
		// After a failure too, since a full destination would otherwise stay full.
		s.isDeletionDue = true
	}
	if s.isDeletionDue {
		if deleteErr := repository.deleteExpired(ctx, start, s.config.selectRetention(), failure.digests...); deleteErr != nil {
			return cmp.Or(err, fmt.Errorf("delete the expired backups: %w", deleteErr))
		}
		s.isDeletionDue = false
	}
	return err
}

func (s *Scheduler) readState(ctx context.Context, visit func(*replicapb.Chunk) error) error {
	return replica.StreamBackup(ctx, s.Member, func(chunk *replicapb.Chunk) error {
		if err := s.WaitForIdleTime(ctx); err != nil {
			return err
		}
		return visit(chunk)
	})
}
