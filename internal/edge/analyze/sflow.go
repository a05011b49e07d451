package analyze

import (
	"errors"
	"io"
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/pcap"
	"github.com/rivermark/sketchmon/internal/edge/input/sflow"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sflowCounter counts the sFlow samples of one direction, or all of them.
type sflowCounter struct {
	*counter
	receiver *sflow.Receiver
}

func (o Options) newSFlowCounter(c *counter, direction traffic.DirectionSet) sflowCounter {
	c.recorder.MaxPacketBytes = sflow.DefaultMaxPacketBytes
	receiver := sflow.NewReceiver(sflow.Config{Direction: direction, Exporters: sflow.ListAllAgents(o.Exporter)}, nil)
	receiver.IsVerbatim = true
	return sflowCounter{c, receiver}
}

// measureSFlow ignores frames that are not sFlow, and fails on an sFlow sample that it cannot count.
func (o Options) measureSFlow(input io.Reader, direction traffic.Direction, createCounter func() *counter) (_ meter.Measurement, mayCountTwice bool, _ error) {
	if err := o.Exporter.Validate(); err != nil {
		return meter.Measurement{}, false, err
	}
	// Only the whole input shows whether all samples may count, and it can be read only once.
	counters := []sflowCounter{o.newSFlowCounter(createCounter(), traffic.DirectionSet(0).With(direction))}
	if !o.IsDirectionStated {
		counters = append(counters, o.newSFlowCounter(createCounter(), 0))
	}
	hasDatagram := false
	// The datagrams' numbers show which of the capture's drops matter.
	_, err := pcap.ReadFrames(input, func(frame *pcap.Frame) error {
		var header packet.Header
		header.Parse(frame.LinkType, frame.Data)
		payload := header.FindUDPPayload(frame.Data)
		if !sflow.IsDatagram(payload) {
			return nil
		}
		hasDatagram = true
		for _, c := range counters {
			if err := c.receiver.Record(&c.recorder, payload, header.FindSource(frame.Data), frame.Time); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && !hasDatagram {
		err = errors.New("the capture has no sFlow version 5 datagram")
	}
	if err != nil {
		return meter.Measurement{}, false, err
	}
	chosen := counters[len(counters)-1]
	if chosen.receiver.CountsTwice() && !o.keepsRepeats {
		chosen = counters[0]
		o.warn("an exporter samples packets as they enter and again as they leave, so only " + direction.String() + " samples count; --direction selects the others")
	}
	measurement := chosen.recorder.Measure()
	if err := chosen.receiver.Finish(&measurement, time.Time{}); err != nil {
		o.warn(err.Error()) // The answer's coverage shows the loss.
	}
	return chosen.completeMeasurement(measurement, direction), chosen.receiver.MayCountTwice, nil
}

// allowForRepeats widens the bounds of answer, in which each packet may count as it enters and as it leaves.
func (o Options) allowForRepeats(answer *query.Answer) {
	for index := range answer.Results {
		result := &answer.Results[index]
		result.Lower = math.Floor(result.Lower / 2)
		result.MeetsTarget = false
	}
	o.warn("an exporter may sample packets as they enter and again as they leave, so the lower bounds are halved; --direction counts each packet once")
}

func (o Options) warn(message string) {
	if o.Warn != nil {
		o.Warn(message)
	}
}
