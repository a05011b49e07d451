package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"time"
)

// NewClientConfig verifies that a server is a coordinator certified by authorityPEM.
// Edges and API clients use it.
func NewClientConfig(authorityPEM []byte) (*tls.Config, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorityPEM) {
		return nil, errors.New("the certificate authority is not a PEM certificate")
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: CoordinatorServerName}, nil
}

// NewServerConfig serves the ingest and API listeners, whose clients present tokens.
func NewServerConfig(identity KeyPair) (*tls.Config, error) {
	certificates, err := loadCertificates(identity)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return certificates.selectCurrent(time.Now()), nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return certificates.selectCurrent(time.Now()), nil
		},
	}, nil
}

// AllowTLS12 returns a copy of a server's config for an HTTP listener, whose clients include reverse proxies that offer
// at most TLS 1.2. It permits only the suites with forward secrecy and authenticated encryption.
func AllowTLS12(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.MinVersion = tls.VersionTLS12
	config.CipherSuites = []uint16{
		tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
		tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
		tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
	}
	return config
}

// NewPeerConfig serves both ends of a link between coordinators, with mutual authentication.
func NewPeerConfig(authorityPEM []byte, identity KeyPair) (*tls.Config, error) {
	client, err := NewClientConfig(authorityPEM)
	if err != nil {
		return nil, err
	}
	config, err := NewServerConfig(identity)
	if err != nil {
		return nil, err
	}
	config.RootCAs = client.RootCAs
	config.ServerName = client.ServerName
	config.ClientCAs = client.RootCAs
	config.ClientAuth = tls.RequireAndVerifyClientCert
	return config, nil
}
