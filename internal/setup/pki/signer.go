package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// signaturePrefix separates the statements of a Signer from the TLS handshakes, which the same key signs.
const signaturePrefix = "sketchmon signed statement\x00"

// Signer signs statements with a coordinator's key, and verifies those of every coordinator of its authority.
// A statement is valid for at least renewalMargin, unless the coordinator's last certificate expires earlier.
type Signer struct{ peerConfig *tls.Config }

// NewSigner takes a result of NewPeerConfig.
func NewSigner(peerConfig *tls.Config) Signer { return Signer{peerConfig} }

type signedStatement struct {
	Statement    json.RawMessage `json:"statement"`
	Signature    []byte          `json:"signature"`
	Certificates [][]byte        `json:"certificates"`
}

var signatureAlgorithms = map[x509.PublicKeyAlgorithm]struct {
	algorithm x509.SignatureAlgorithm
	hash      crypto.Hash
}{
	x509.ECDSA:   {x509.ECDSAWithSHA256, crypto.SHA256},
	x509.RSA:     {x509.SHA256WithRSA, crypto.SHA256},
	x509.Ed25519: {x509.PureEd25519, 0},
}

// SignStatement returns the JSON of statement with a signature and the coordinator's certificate.
func (s Signer) SignStatement(statement any) ([]byte, error) {
	certificate, err := s.peerConfig.GetCertificate(nil)
	if err != nil {
		return nil, err
	}
	signed := signedStatement{Certificates: certificate.Certificate}
	if signed.Statement, err = json.Marshal(statement); err != nil {
		return nil, err
	}
	signed.Signature, err = crypto.SignMessage(certificate.PrivateKey.(crypto.Signer), rand.Reader,
		slices.Concat([]byte(signaturePrefix), signed.Statement), signatureAlgorithms[certificate.Leaf.PublicKeyAlgorithm].hash)
	if err != nil {
		return nil, fmt.Errorf("sign a statement: %w", err)
	}
	return json.Marshal(signed)
}

// VerifyStatement decodes encoded, a result of SignStatement, into statement, if a coordinator has signed it.
func (s Signer) VerifyStatement(encoded []byte, statement any) error {
	var signed signedStatement
	if err := json.Unmarshal(encoded, &signed); err != nil {
		return fmt.Errorf("decode a signed statement: %w", err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(signed.Certificates...))
	if err != nil || len(chain) == 0 {
		return errors.Join(errors.New("the statement has no valid certificate"), err)
	}
	options := x509.VerifyOptions{Roots: s.peerConfig.RootCAs, DNSName: CoordinatorServerName, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return fmt.Errorf("verify the certificate of a statement: %w", err)
	}
	algorithm := signatureAlgorithms[chain[0].PublicKeyAlgorithm].algorithm
	if err := chain[0].CheckSignature(algorithm, slices.Concat([]byte(signaturePrefix), signed.Statement), signed.Signature); err != nil {
		return fmt.Errorf("verify the signature of a statement: %w", err)
	}
	return json.Unmarshal(signed.Statement, statement)
}
