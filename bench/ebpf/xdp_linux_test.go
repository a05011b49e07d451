package ebpf_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	capture "github.com/rivermark/sketchmon/internal/edge/input/ebpf"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// BenchmarkXDPDrop times a filter that tail-calls the drop map against one that only drops. A test run uses the loopback's index.
func BenchmarkXDPDrop(b *testing.B) {
	frame := inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", inputtest.FloodPort, make([]byte, 1000))
	plain := inputtest.LoadProgram(b, inputtest.BuildXDPFilter(inputtest.BuildReturn(inputtest.XDPDrop)))
	for _, rate := range []uint32{0, 9, 64, 1000} {
		name := fmt.Sprint("1-in-", rate)
		if rate == 0 {
			name = "no-edge"
		}
		b.Run(name, func(b *testing.B) {
			path := inputtest.CreateDropMapPath(b)
			dropMap := inputtest.PinMap(b, path, inputtest.BuildDropMapSpec())
			counted := inputtest.LoadProgram(b, inputtest.BuildXDPFilter(inputtest.BuildCountedDrop(dropMap)))
			if rate != 0 {
				config := capture.Config{Interface: "lo", Direction: traffic.IngressOnly, XDPDropMap: path, PinDirectory: inputtest.MountBPFFileSystem(b)}
				input := openConfig(b, 1/float64(rate), config)
				defer func() { b.ReportMetric(float64(input.PacketCount())/float64(b.N), "counted-packets/run") }()
			}
			var addedTimes []float64
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for b.Loop() {
				const packetCount = 10 * samplesPerRun
				addedTimes = append(addedTimes, timeProgram(b, counted, frame, packetCount)-timeProgram(b, plain, frame, packetCount))
			}
			slices.Sort(addedTimes)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(addedTimes[b.N/2], "median-added-ns/drop")
		})
	}
}
