package meter

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/stats/sampler"
)

// RecordFrames counts whole Ethernet frames in the current epoch. It reads the
// contents of the sampled frames only.
func (m *LiveMeter) RecordFrames(worker *Worker, frames [][]byte) {
	m.RecordNamedFrames(worker, "", frames)
}

// RecordNamedFrames is RecordFrames with the customerName of Recorder.AddNamedHeader. It reports
// whether it sampled a frame of an unknown customer.
func (m *LiveMeter) RecordNamedFrames(worker *Worker, customerName string, frames [][]byte) (isUnknown bool) {
	if len(frames) == 0 {
		return false // A refused Begin would make the epoch Missing.
	}
	r := m.Begin(worker)
	if r == nil {
		return false
	}
	defer worker.End()
	r.PacketCount += uint64(len(frames))
	for chunk := range slices.Chunk(frames, sampler.MaxPreallocatedBatch) {
		indexes := r.Select(len(chunk))
		for _, index := range indexes {
			prefetchHeader(chunk[index])
		}
		var byteCount, maxLength int
		for _, frame := range chunk {
			byteCount += len(frame)
			maxLength = max(maxLength, len(frame))
		}
		r.MaxPacketBytes = max(r.MaxPacketBytes, uint32(maxLength))
		r.ByteCount += uint64(byteCount)
		for _, index := range indexes {
			var header packet.Header
			header.Parse(packet.LinkEthernet, chunk[index])
			header.Orient(chunk[index], r.settings.Balancers, m.Direction)
			if header.IsCutOff(len(chunk[index]), len(chunk[index])) {
				r.AddCutOff(&header, 1)
			}
			if customerName == "" {
				r.AddHeader(&header, 1, uint64(len(chunk[index])))
			} else {
				isUnknown = !r.AddNamedHeader(&header, customerName, uint64(len(chunk[index])))
			}
		}
	}
	return isUnknown
}
