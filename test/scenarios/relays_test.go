package scenarios

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/rivermark/sketchmon/internal/ingestclient"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testcluster/script"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file holds the commands that stand for a faulty relay.

// alterFrames is "alter-frames HOST relay=RELAY kind=KIND". It restarts the edge, and inverts a bit in each of those
// frames between it and the relay: its feeds' records, its messages, or the coordinators' messages that acknowledge.
// The kind withheld-feed replaces each feed by a ping.
func alterFrames(s *script.Scenario, line *script.Line) (string, error) {
	h, relay, kind := s.FindHost(line), s.FindRelay(line, line.Text("relay", "")).Config.Credential, line.Text("kind", "")
	serverConfig, err := relaylink.NewServerConfig(relay.Token)
	if err != nil {
		return "", err
	}
	copyFrames := func(source, destination *tls.Conn, alter func(*ingestpb.RelayFrame)) {
		defer source.NetConn().Close()
		defer destination.NetConn().Close()
		for reader := relaylink.NewFrameReader(source); ; {
			frame, err := reader.ReadFrame(func() int { return relaylink.MaxFrameBytes })
			if err != nil {
				return
			}
			if alter(frame); relaylink.WriteFrames(destination, frame) != nil {
				return
			}
		}
	}
	h.Stop()
	dial := h.Config.Dial
	h.Config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := dial(ctx, address)
		if err != nil || address != relay.Address {
			return socket, err
		}
		edgeEnd, tapEnd := net.Pipe()
		toEdge, toRelay := tls.Server(tapEnd, serverConfig), tls.Client(socket, relaylink.NewClientConfig(relaylink.DerivePublicKey(relay.Token)))
		go copyFrames(toEdge, toRelay, func(frame *ingestpb.RelayFrame) {
			if feed := frame.GetFeed(); feed != nil && kind == "record" {
				feed.Data[4] ^= 1 // This is within the digest, which no parser can check.
			} else if feed != nil && kind == "withheld-feed" {
				frame.Content = relaylink.NewPingFrame().GetContent()
			} else if message := frame.GetMessage(); len(message) > relaylink.TagBytes && kind == "message" {
				message[len(message)-relaylink.TagBytes-1] ^= 1
			}
		})
		go copyFrames(toRelay, toEdge, func(frame *ingestpb.RelayFrame) {
			const acknowledgementsTag = 2<<3 | 2
			if message := frame.GetMessage(); bytes.HasPrefix(message, []byte{acknowledgementsTag}) && kind == "acknowledgement" {
				message[3] ^= 1 // This is within the epoch.
			}
		})
		return edgeEnd, nil
	}
	h.Start()
	return "", nil
}

// impersonateEdge is "impersonate HOST relay=RELAY [with-token] [relay-token=TEXT]". With the relay's credential, it
// opens a channel as that edge at the first coordinator, and prints whether that is accepted.
func impersonateEdge(s *script.Scenario, line *script.Line) (string, error) {
	edge, relay := s.FindHost(line).Config.Credential, s.FindRelay(line, line.Text("relay", "")).Config
	tokenHash := pki.HashToken(relay.Credential.Token)
	if line.Flag("with-token") {
		tokenHash = pki.HashToken(edge.Token)
	}
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(s.T.Context(),
		credential.RelayNameMetadataKey, relay.Credential.Relay, credential.RelayTokenMetadataKey, line.Text("relay-token", relay.Credential.Token)))
	defer cancel()
	address := s.Shards[0][0].Config.Ingest.Address()
	tlsConfig, err := pki.NewClientConfig([]byte(relay.Credential.Authority))
	if err != nil {
		return "", err
	}
	socket, err := relay.Dial(ctx, address)
	if err != nil {
		return "", err
	}
	connection, err := ingestclient.NewConnection(address, socket, tlsConfig)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	call, err := ingestpb.NewIngestClient(connection).Relay(ctx)
	nonce := relaylink.NewNonce()
	next := &ingestpb.RelayFrame{ChannelId: 1, Content: &ingestpb.RelayFrame_Open{Open: &ingestpb.ChannelOpen{EdgeId: uint32(edge.EdgeID), Nonce: nonce}}}
	for err == nil {
		if next != nil {
			_ = call.Send(&ingestpb.RelayBatch{Frames: []*ingestpb.RelayFrame{next}}) // Recv reports a failure.
		}
		var batch *ingestpb.RelayBatch
		var frames []*ingestpb.RelayFrame
		if batch, err = call.Recv(); err == nil {
			frames, err = relaylink.NewCodec(1).ListFrames(batch)
		}
		next = nil
		for _, frame := range frames {
			switch {
			case frame.GetChallenge() != nil:
				channel := relaylink.NewChannel(relaylink.EdgeSide, edge.EdgeID, tokenHash, nonce, frame.GetChallenge())
				next = relaylink.NewMessageFrame(1, channel.Seal(nil))
			case frame.GetMessage() != nil:
				return "accepted", nil
			case frame.GetCloseReason() != "":
				return "refused: " + frame.GetCloseReason(), nil
			}
		}
	}
	return fmt.Sprint("stream ended: ", strings.TrimPrefix(err.Error(), "rpc error: ")), nil
}
