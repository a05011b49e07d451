package agent

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rivermark/sketchmon/internal/connlimit"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/setup/pki"
)

// maxMetricsConnectionCount leaves the files of the process to the spool and the uplink.
const maxMetricsConnectionCount = 64

// serveMetrics serves registry in the background until the caller closes the server.
func serveMetrics(config MetricsConfig, registry *prometheus.Registry) (*http.Server, error) {
	address, err := net.ResolveTCPAddr("tcp", config.Listen)
	if err != nil {
		return nil, fmt.Errorf("metrics.listen: %w", err)
	}
	var certificate tls.Certificate
	usesTLS := config.CertificateFile != "" || !address.IP.IsLoopback()
	if usesTLS {
		if certificate, err = tls.LoadX509KeyPair(config.CertificateFile, config.KeyFile); err != nil {
			return nil, fmt.Errorf("metrics.listen %q needs TLS from metrics.certificate_file and metrics.key_file: %w", config.Listen, err)
		}
	}
	listener, err := network.ListenTCP(address.String())
	if err != nil {
		return nil, fmt.Errorf("metrics.listen: %w", err)
	}
	listener = connlimit.NewListener(listener, func(int) int { return maxMetricsConnectionCount })
	if usesTLS {
		listener = tls.NewListener(listener, pki.AllowTLS12(&tls.Config{Certificates: []tls.Certificate{certificate}}))
	}
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	server := connlimit.NewHTTPServer(mux)
	go func() { _ = server.Serve(listener) }() // Serve fails only once the server is closed
	return server, nil
}
