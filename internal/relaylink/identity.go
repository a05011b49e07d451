package relaylink

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
)

// deriveKey makes a relay's token its only secret. The token's stored hash does not reveal the key.
func deriveKey(token string) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, []byte("sketchmon relay key 1"))
	mac.Write([]byte(token))
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// DerivePublicKey returns the key by which edges recognize the relay that has token.
func DerivePublicKey(token string) []byte { return deriveKey(token).Public().(ed25519.PublicKey) }

// NewServerConfig serves the edges of the relay that has token.
func NewServerConfig(token string) (*tls.Config, error) {
	key, template := deriveKey(token), &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the relay's certificate: %w", err)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
	}, nil
}

// NewClientConfig accepts only the server that has the private key of publicKey.
func NewClientConfig(publicKey []byte) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// A whole site connects to the next relay at once, and the default hybrid exchange costs it more.
		CurvePreferences: []tls.CurveID{tls.X25519},
		// This skips the chain and the name. The handshake still proves that the server has the certificate's key.
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection pins the key.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !ed25519.PublicKey(publicKey).Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("the server does not have the relay's key; its credential may be that of another relay")
			}
			return nil
		},
	}
}
