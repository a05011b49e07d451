package telemetry

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// stateWriteTimeout is the longest that an epoch waits for the file of a Receiver's state.
	stateWriteTimeout        = time.Second / 2
	confirmationPollInterval = 25 * time.Millisecond
)

// Receiver counts the datagrams of one protocol in one direction. Socket.Mutex is held during every call.
type Receiver interface {
	// Record counts a UDP payload that arrived from sender at now. An error describes traffic that it could not count.
	Record(recorder *meter.Recorder, payload []byte, sender netip.Addr, now time.Time) error
	// AwaitsConfirmation reports whether an exporter may have stopped before the end of epoch,
	// and would be overdue if it stayed silent from now until ConfirmationTimeout after that end.
	AwaitsConfirmation(epoch traffic.Epoch, now time.Time) bool
	// Flush counts what the Receiver has held back in the recorder's epoch, which has ended.
	Flush(*meter.Recorder)
	// RecordOverflow accounts for the datagrams that the socket dropped during epoch.
	RecordOverflow(epoch traffic.Epoch, datagramCount uint32)
	// Finish adds an epoch's loss to its measurement. The error names the causes of a Missing or degraded epoch.
	Finish(measurement *meter.Measurement, now time.Time) error
	// IsSaveDue reports whether the datagrams until now have outdated the checkpoints that the last seal stored.
	IsSaveDue(now time.Time) bool
	// SaveStateWithin stores what must survive a restart, if that has changed. A write that exceeds timeout continues.
	SaveStateWithin(timeout time.Duration) error
	// SaveState waits for the write.
	SaveState() error
}

// ListenerConfig describes the socket of a protocol.
type ListenerConfig struct {
	// Protocol is the name in messages, and Address that of the UDP socket.
	Protocol, Address string
	// Directions is ingress if empty.
	Directions     traffic.DirectionSet
	MaxPacketBytes uint32
	// CountsAllRecords replaces the probability of every epoch with 1.
	CountsAllRecords bool
	// Amendments is that of the Receivers.
	Amendments *Amendments
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Listener is the meter.Input of one direction of a UDP socket. A datagram belongs to the
// epoch in which the kernel received it, however long it then waits in the socket.
type Listener[R Receiver] struct {
	*meter.Meter
	*Socket
	// Socket.Mutex protects Receiver and worker.
	Receiver R
	worker   *meter.Worker

	config    ListenerConfig
	direction traffic.Direction
	// siblings has the Listener of every direction, this one too.
	siblings []*Listener[R]
	// dropCount is the socket's cumulative drop count at the last Collect.
	dropCount uint32
	// lastCause is the cause of loss that was logged last, or empty after a complete epoch.
	lastCause string
}

// NewListener opens the socket, and returns the Listener of the first direction. See Socket.Start.
func NewListener[R Receiver](config ListenerConfig, newReceiver func(traffic.Direction, prometheus.Registerer) R) (*Listener[R], error) {
	socket, directions := new(Socket), cmp.Or(config.Directions, traffic.IngressOnly).List()
	listeners := make([]*Listener[R], len(directions))
	for index, direction := range directions {
		registerer := config.Registerer
		if len(directions) > 1 {
			registerer = prometheus.WrapRegistererWith(prometheus.Labels{"direction": direction.String()}, registerer)
		}
		l := &Listener[R]{
			Meter: meter.New(config.MaxPacketBytes), Socket: socket, Receiver: newReceiver(direction, registerer),
			config: config, direction: direction, siblings: listeners,
		}
		l.worker, listeners[index] = l.NewWorker(), l
	}
	logLimiter := rate.Sometimes{Interval: time.Minute}
	socket.handle = func(payload []byte, sender netip.Addr, arrival time.Time) {
		var err error
		for _, l := range listeners {
			if recorder := l.worker.Begin(traffic.EpochAt(arrival)); recorder != nil {
				recorder.ArrivalTime = arrival.UnixNano()
				err = cmp.Or(l.Receiver.Record(recorder, payload, sender, arrival), err)
				l.worker.End()
			}
			if l.Receiver.IsSaveDue(arrival) {
				_ = l.Receiver.SaveStateWithin(0) // The write continues, and the next seal repeats one that fails.
			}
		}
		if err != nil {
			logLimiter.Do(func() { config.Logger.Warn("cannot count "+config.Protocol+" traffic", "error", err) })
		}
	}
	if err := socket.listen(config.Address); err != nil {
		return nil, fmt.Errorf("listen for %s: %w", config.Protocol, err)
	}
	return listeners[0], nil
}

// SelectDirection implements meter.Duplex.
func (l *Listener[R]) SelectDirection(direction traffic.Direction) meter.Input {
	for _, sibling := range l.siblings {
		if sibling.direction == direction {
			return sibling
		}
	}
	return nil
}

// UpdateReceivers calls update for the Receiver of every direction, between two datagrams. It stops at an error.
func (l *Listener[R]) UpdateReceivers(update func(R) error) error {
	l.Mutex.Lock()
	defer l.Mutex.Unlock()
	for _, sibling := range l.siblings {
		if err := update(sibling.Receiver); err != nil {
			return err
		}
	}
	return nil
}

// RestoreReceivers is UpdateReceivers for edge.ExporterRoster. It returns the latest result of restore.
func (l *Listener[R]) RestoreReceivers(restore func(R) (traffic.Epoch, error)) (firstEpoch traffic.Epoch, err error) {
	err = l.UpdateReceivers(func(receiver R) error {
		ownEpoch, err := restore(receiver)
		firstEpoch = max(firstEpoch, ownEpoch)
		return err
	})
	return firstEpoch, err
}

// ListAmendments implements edge.AmendingInput.
func (l *Listener[R]) ListAmendments() traffic.EpochSpans {
	l.Mutex.Lock()
	defer l.Mutex.Unlock()
	return l.config.Amendments.Spans
}

// Schedule implements meter.Input.
func (l *Listener[R]) Schedule(settings meter.Settings) {
	if l.config.CountsAllRecords {
		settings.Probability = 1
	}
	l.Meter.Schedule(settings)
}

// Collect implements meter.Input. While an exporter may have stopped before the end of
// the epoch, it waits for that exporter's next datagram, for at most ConfirmationTimeout.
func (l *Listener[R]) Collect(epoch traffic.Epoch) meter.Measurement {
	dropCount, err := l.readDropCount()
	// now advances by the sleeps alone, so that a clock step cannot prolong the wait.
	now := epoch.End().Add(min(max(time.Since(epoch.End())+l.ClockOffset, 0), ConfirmationTimeout))
	for l.ReceiveUntil(now); now.Before(epoch.End().Add(ConfirmationTimeout)) && l.awaitsConfirmation(epoch, now); l.ReceiveUntil(now) {
		l.Sleep(confirmationPollInterval)
		now = now.Add(confirmationPollInterval)
	}
	l.flush(epoch)
	measurement := l.Meter.Collect(epoch)

	l.Mutex.Lock()
	defer l.Mutex.Unlock()
	if err != nil {
		MarkMissing(&measurement, traffic.ReasonDeadInput)
	} else {
		l.Receiver.RecordOverflow(epoch, dropCount-l.dropCount)
		l.dropCount = dropCount
	}
	l.logCause(errors.Join(err, l.Receiver.Finish(&measurement, now), l.Receiver.SaveStateWithin(stateWriteTimeout)))
	return measurement
}

func (l *Listener[R]) awaitsConfirmation(epoch traffic.Epoch, now time.Time) bool {
	l.Mutex.Lock()
	defer l.Mutex.Unlock()
	return l.Receiver.AwaitsConfirmation(epoch, now)
}

func (l *Listener[R]) flush(epoch traffic.Epoch) {
	l.Mutex.Lock()
	defer l.Mutex.Unlock()
	if recorder := l.worker.Begin(epoch); recorder != nil {
		l.Receiver.Flush(recorder)
		l.worker.End()
	}
}

// logCause logs the error of an epoch, unless the previous epoch had the same one.
func (l *Listener[R]) logCause(err error) {
	if err == nil {
		l.lastCause = ""
	} else if cause := err.Error(); cause != l.lastCause {
		l.lastCause = cause
		l.config.Logger.Warn("the "+l.config.Protocol+" input is incomplete", "direction", l.direction, "cause", cause)
	}
}

// Close implements meter.Input, for every direction.
func (l *Listener[R]) Close() error {
	err := l.close()
	l.Mutex.Lock()
	defer l.Mutex.Unlock()
	for _, sibling := range l.siblings {
		err = errors.Join(err, sibling.Receiver.SaveState())
	}
	return err
}
