package capture_test

import (
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
)

// testXDPDrops counts an epoch in which XDP drops every packet, then none, and then every packet again.
func (c *fixture) testXDPDrops(t *testing.T) {
	senderName, receiverName := "flood-"+string(c.sketch), "xdp-"+string(c.sketch)
	inputtest.CreateVethPair(t, senderName, receiverName)
	path := inputtest.CreateDropMapPath(t)
	dropper := &ebpf.ProgramSpec{
		Type: ebpf.XDP, AttachType: ebpf.AttachXDP, Instructions: inputtest.BuildCountedDrop(inputtest.PinMap(t, path, inputtest.BuildDropMapSpec())),
	}
	attached := inputtest.AttachXDP(t, receiverName, link.XDPDriverMode, dropper)
	_, epoch := c.startEdge(t, "xdp", "--interface", receiverName, "--xdp-drop-map", path, "--pin-directory", inputtest.MountBPFFileSystem(t))
	socket, s := inputtest.OpenPacketSocket(t, senderName), newSender(0)
	for index, change := range []func(){
		func() {},
		func() { attached.Close() },
		func() { inputtest.AttachXDP(t, receiverName, link.XDPGenericMode, dropper) },
	} {
		change()
		start := epoch.Start().Add(time.Duration(1+2*index) * time.Second)
		sendUntil(start, start.Add(2*time.Second), func() { inputtest.SendFrames(t, socket, s.drawFrame(), 1) })
	}
	c.assertCounts(t, "xdp", epoch, s.truth)
}
