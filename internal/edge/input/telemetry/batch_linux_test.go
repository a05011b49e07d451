package telemetry

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestSocketReadsSeveralBatchesFromBothFamilies(t *testing.T) {
	senders := []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()}
	for _, sender := range senders {
		t.Run(sender.String(), func(t *testing.T) {
			const datagramCount = 2*batchLength + 1
			buildPayload := func(index int) []byte {
				if index == batchLength {
					return bytes.Repeat([]byte{1}, 65_000)
				}
				return bytes.Repeat([]byte{byte(index)}, index)
			}
			socket, receivedCount, start := new(Socket), 0, time.Now()
			socket.handle = func(payload []byte, actual netip.Addr, arrival time.Time) {
				if !bytes.Equal(payload, buildPayload(receivedCount)) || actual != sender || arrival.Before(start) || arrival.After(time.Now()) {
					t.Errorf("datagram %d has %d bytes from %s at %s", receivedCount, len(payload), actual, arrival)
				}
				receivedCount++
			}
			if err := socket.listen(netip.AddrPortFrom(sender, 0).String()); err != nil {
				testkit.SkipUnlessRequired(t, "cannot listen on %s: %v", sender, err)
			}
			defer socket.close()
			connection, err := net.Dial("udp", socket.Address().String())
			testkit.RequireNoError(t, err)
			defer connection.Close()
			for index := range datagramCount {
				_, err := connection.Write(buildPayload(index))
				testkit.RequireNoError(t, err)
			}
			for receivedCount < datagramCount {
				_, err := socket.ReceiveNext()
				testkit.RequireNoError(t, err)
			}
		})
	}
}
