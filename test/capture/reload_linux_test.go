package capture_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/loopback"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// testExporterReload plays a listed switch and an unlisted one. The edge gets an invalid file, and then one with both.
func (c *fixture) testExporterReload(t *testing.T) {
	const name, rate, margin = "reload", 10, time.Second
	address := loopback.GetProcessHost() + map[traffic.SketchKind]string{traffic.SketchKeyed: ":16345", traffic.SketchCount: ":16346"}[c.sketch]
	path := filepath.Join(t.TempDir(), "edge.yaml")
	writeExporters := func(list string) {
		testkit.RequireNoError(t, os.WriteFile(path, fmt.Appendf(nil, "sflow: {listen: %q, exporters: [%s]}", address, list), 0o600))
	}
	writeExporters("10.0.0.0/24")
	process, epoch := c.startEdge(t, name, "--config", path)
	connection, err := net.Dial("udp", address)
	testkit.RequireNoError(t, err)
	defer connection.Close()
	element := inputtest.SFlowSample{Rate: rate, Frame: inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 443, nil)}.Encode()
	// One sample in an epoch is too few for a silence to be overdue.
	for index, list := range []string{"switch1", "10.0.0.0/24, 10.0.1.0/24"} {
		time.Sleep(time.Until((epoch + traffic.Epoch(index)).Start().Add(margin)))
		writeExporters(list)
		testkit.RequireNoError(t, process.Signal(syscall.SIGHUP))
		time.Sleep(3 * margin)
		for _, agent := range []string{"10.0.0.9", "10.0.1.9"} {
			_, err = connection.Write(inputtest.BuildSFlowDatagram(agent, uint32(index), element))
			testkit.RequireNoError(t, err)
		}
	}
	request := query.Request{Dimension: traffic.DstPort}
	if answer := c.waitForAnswer(t, name, epoch, request); len(answer.Coverage.Degraded) != 1 || answer.Total != rate {
		t.Errorf("before the reload there are %g packets with coverage %+v, expected %d of a degraded edge", answer.Total, answer.Coverage, rate)
	}
	if answer := c.waitForAnswer(t, name, epoch+1, request); answer.Partial || answer.Total != 2*rate {
		t.Errorf("after the reload there are %g packets with coverage %+v, expected all of %d", answer.Total, answer.Coverage, 2*rate)
	}
}
