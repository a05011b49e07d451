package model

import (
	"net/netip"

	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// floodThreshold is in packets for each epoch. No ordinary key reaches it.
	floodThreshold = 500_000
	floodPeriod    = 6
)

func formatFloodKey(f testcluster.Flow, dimension traffic.Dimension) string {
	if dimension == traffic.DstAddr {
		return f.Destination.String()
	}
	return getSourcePrefix(f).String()
}

// listFloods returns the host's floods in epoch. Each is ingress traffic with a source and a destination
// that no other flood of a run has, and lasts one to four epochs. One passes floodThreshold
// alone, one only if it is counted twice, and one only together with the host whose index differs by 2.
func (h *host) listFloods(epoch traffic.Epoch) (floods []testcluster.Flow) {
	for kind, packets := range []uint64{2 * floodThreshold, floodThreshold * 4 / 5, floodThreshold * 3 / 5} {
		owner := h.Index
		if kind == 2 {
			owner &^= 2
		}
		shifted := epoch + traffic.Epoch(owner+2*kind)
		number := shifted / floodPeriod
		if shifted%floodPeriod <= number%4 && epoch < h.floodEndEpoch && h.listFlows(epoch, traffic.Ingress) != nil {
			floods = append(floods, testcluster.Flow{
				Source:      netip.AddrFrom4([4]byte{byte(240 + kind), byte(owner), byte(number), 0}),
				Destination: netip.AddrFrom4([4]byte{203, byte(kind), byte(owner), byte(number)}),
				Packets:     packets,
				Bytes:       64 * packets,
			})
		}
	}
	return floods
}
