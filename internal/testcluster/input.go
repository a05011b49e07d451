package testcluster

import (
	"time"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// input implements meter.Input. It counts an epoch's flows when the epoch is collected.
type input struct {
	host      *Host
	direction traffic.Direction
	openedAt  time.Time
	settings  map[traffic.Epoch]meter.Settings
	recorder  meter.Recorder
}

func (h *Host) newInput(direction traffic.Direction) *input {
	return &input{host: h, direction: direction, openedAt: time.Now(), settings: map[traffic.Epoch]meter.Settings{}}
}

func (i *input) Schedule(settings meter.Settings) {
	const maxDeclaredDelay = 4 * time.Second
	_, isScheduled := i.settings[settings.Epoch]
	isDeclared := settings.HasNoEarlierTraffic && !isScheduled && time.Since(i.openedAt) < maxDeclaredDelay
	if isDeclared || settings.Epoch > traffic.EpochAt(i.host.ReadClock()) {
		i.settings[settings.Epoch] = settings
	}
	if i.host.OnSchedule != nil {
		i.host.OnSchedule(i.direction, settings)
	}
}

func (i *input) Collect(epoch traffic.Epoch) meter.Measurement {
	settings, isScheduled := i.settings[epoch]
	if !isScheduled {
		return meter.Measurement{Epoch: epoch, Totals: meter.Totals{Missing: traffic.ReasonStartedMidEpoch}}
	}
	delete(i.settings, epoch)
	settings.Probability = 1
	i.recorder.Reset(settings, 1)
	i.recorder.Unobserved = i.host.Unobserved
	for _, f := range i.host.ListFlows(epoch, i.direction) {
		if f.Interface != "" {
			i.recorder.SelectInterface(f.Interface)
		}
		if header := f.buildHeader(); i.host.NamesCustomers {
			sample := header.Sample(uint32(f.Packets), f.Bytes)
			sample.Customer = settings.Customers.Lookup(header.Destination, header.DstPort, header.Protocol)
			i.recorder.Add(sample)
		} else {
			i.recorder.AddHeader(header, uint32(f.Packets), f.Bytes)
		}
		i.recorder.PacketCount += f.Packets
		i.recorder.ByteCount += f.Bytes
	}
	if i.host.OnMeasure != nil {
		i.host.OnMeasure(settings)
	}
	if i.host.EditTotals != nil {
		i.host.EditTotals(epoch, &i.recorder.Totals)
	}
	return i.recorder.Measure()
}

func (i *input) PacketCount() uint64 { return 0 }

func (i *input) Close() error { return nil }
