package relaylink

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func newChannelPair(coordinatorNonce string) (edge, coordinator Channel) {
	tokenHash, edgeNonce := []byte("hash"), []byte("edge nonce")
	return NewChannel(EdgeSide, 7, tokenHash, edgeNonce, []byte(coordinatorNonce)), NewChannel(CoordinatorSide, 7, tokenHash, edgeNonce, []byte(coordinatorNonce))
}

func TestChannelDeliversMessagesInOrder(t *testing.T) {
	edge, coordinator := newChannelPair("nonce")
	for _, expected := range []string{"", "first", "second"} {
		for _, ends := range [][2]*Channel{{&edge, &coordinator}, {&coordinator, &edge}} {
			if actual, err := ends[1].Open(ends[0].Seal([]byte(expected))); err != nil || string(actual) != expected {
				t.Errorf("Open() = %q, %v, expected %q", actual, err, expected)
			}
		}
	}
}

func TestChannelRefusesWhatTheEdgeHasNotSent(t *testing.T) {
	for name, forge := range map[string]func(edge, coordinator *Channel) []byte{
		"altered": func(edge, _ *Channel) []byte {
			return bytes.Replace(edge.Seal([]byte("total 5")), []byte("5"), []byte("6"), 1)
		},
		"truncated": func(edge, _ *Channel) []byte { return edge.Seal(nil)[1:] },
		"reflected": func(_, coordinator *Channel) []byte { return coordinator.Seal(nil) },
		"repeated": func(edge, coordinator *Channel) []byte {
			sealed := edge.Seal(nil)
			_, err := coordinator.Open(sealed)
			testkit.RequireNoError(t, err)
			return sealed
		},
		"after an omitted one": func(edge, _ *Channel) []byte {
			edge.Seal(nil)
			return edge.Seal(nil)
		},
		"of an earlier channel": func(_, _ *Channel) []byte {
			earlier, _ := newChannelPair("earlier nonce")
			return earlier.Seal(nil)
		},
		"a feed": func(edge, _ *Channel) []byte { return append([]byte("record"), edge.TagFeed([]byte("record"))...) },
	} {
		edge, coordinator := newChannelPair("nonce")
		if _, err := coordinator.Open(forge(&edge, &coordinator)); !errors.Is(err, ErrForged) {
			t.Errorf("a message that is %s gives the error %v, expected ErrForged", name, err)
		}
	}
}

func TestClientAcceptsOnlyThePinnedRelay(t *testing.T) {
	serverConfig, err := NewServerConfig("token")
	testkit.RequireNoError(t, err)
	for pinnedToken, isAccepted := range map[string]bool{"token": true, "another token": false} {
		listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
		testkit.RequireNoError(t, err)
		go func() {
			if accepted, err := listener.Accept(); err == nil {
				_ = errors.Join(accepted.(*tls.Conn).Handshake(), accepted.Close()) // The client reports the result.
			}
		}()
		socket, err := net.Dial("tcp", listener.Addr().String())
		testkit.RequireNoError(t, err)
		if err := tls.Client(socket, NewClientConfig(DerivePublicKey(pinnedToken))).Handshake(); (err == nil) != isAccepted {
			t.Errorf("the handshake with the key of %q gives the error %v", pinnedToken, err)
		}
		testkit.RequireNoError(t, errors.Join(socket.Close(), listener.Close()))
	}
}
