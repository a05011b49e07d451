// Command example is a UDP echo server that reports its traffic to a sketchmon cluster.
//
//	go run ./collector/example -credential EDGE.yaml -data-directory DIRECTORY -listen 127.0.0.1:7007
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/rivermark/sketchmon/collector"
)

func main() {
	var config collector.Config
	var address netip.AddrPort
	flag.StringVar(&config.CredentialFile, "credential", "", "the edge's credential `file`")
	flag.StringVar(&config.DataDirectory, "data-directory", "", "the `directory` for unacknowledged summaries")
	flag.TextVar(&address, "listen", netip.MustParseAddrPort("127.0.0.1:7007"), "the UDP `address` to serve")
	flag.Parse()
	if err := run(config, address); err != nil {
		log.Fatal(err)
	}
}

func run(config collector.Config, address netip.AddrPort) error {
	edge, err := collector.New(config)
	if err != nil {
		return err
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	go superviseEcho(socket, address, edge.NewWorker())
	return edge.Run(ctx)
}

// superviseEcho restarts the packet loop after an error. Answers list the edge as missing meanwhile.
func superviseEcho(socket *net.UDPConn, local netip.AddrPort, worker *collector.Worker) {
	for {
		err := serveEcho(socket, local, worker)
		worker.ReportStop()
		log.Print(err)
		time.Sleep(time.Second)
		worker.ReportRestart()
	}
}

func serveEcho(socket *net.UDPConn, local netip.AddrPort, worker *collector.Worker) error {
	headerBytes := 14 + 20 + 8 // Ethernet, IPv4 and UDP
	if local.Addr().Is6() {
		headerBytes += 20
	}
	payload := make([]byte, 1<<16)
	for {
		if err := socket.SetReadDeadline(time.Now().Add(time.Second)); err != nil {
			return err
		}
		payloadBytes, peer, err := socket.ReadFromUDPAddrPort(payload)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			worker.ObserveFrames(nil) // An empty batch shows that the loop is idle, and has not hung.
			continue
		} else if err != nil {
			return err
		}
		worker.ObservePackets(1, func(int) collector.Packet {
			return collector.Packet{
				Source:          peer.Addr(),
				Destination:     local.Addr(),
				DestinationPort: local.Port(),
				HasPort:         true,
				Length:          uint32(headerBytes + payloadBytes),
			}
		})
		if _, err := socket.WriteToUDPAddrPort(payload[:payloadBytes], peer); err != nil {
			log.Print(err)
		}
	}
}
