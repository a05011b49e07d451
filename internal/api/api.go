// Package api holds the types, limits and errors of the HTTP API, which openapi.yaml specifies.
// Package server serves it, and package client calls it.
package api

import (
	_ "embed" // for Specification
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Specification is the OpenAPI document.
//
//go:embed openapi.yaml
var Specification []byte

// BasePath precedes the path of every versioned endpoint.
const BasePath = "/api/v1"

// The longest that a handler waits for its backend.
const (
	ReadTimeout    = 5 * time.Second
	HistoryTimeout = 30 * time.Second
	AdminTimeout   = time.Minute
)

// IsOlderEpoch reports whether epoch has ended too long before now for a working shard to have it merged. A leader
// keeps its two newest epochs, and just after a boundary it has no summary of the one that has ended.
func IsOlderEpoch(epoch traffic.Epoch, now time.Time) bool { return epoch < traffic.EpochAt(now)-3 }

// MaxCustomerMapBytes limits the CSV of a customer map as it is sent, compressed or not.
const MaxCustomerMapBytes = 128 << 20

// jsonOptions are those of encoding/json, except that an empty list or map is never null.
var jsonOptions = json.JoinOptions(jsonv1.DefaultOptionsV1(), json.FormatNilSliceAsNull(false), json.FormatNilMapAsNull(false))

// EncodeJSON returns value as one line, in the form that the specification describes.
func EncodeJSON(value any) ([]byte, error) {
	encoded, err := json.Marshal(value, jsonOptions)
	if err != nil {
		return nil, fmt.Errorf("encode %T as JSON: %w", value, err)
	}
	return append(encoded, '\n'), nil
}

// WriteJSON writes the result of EncodeJSON, without holding all of it in memory.
func WriteJSON(output io.Writer, value any) error {
	if err := json.MarshalWrite(output, value, jsonOptions); err != nil {
		return fmt.Errorf("write %T as JSON: %w", value, err)
	}
	_, err := io.WriteString(output, "\n")
	return err
}

// IsLoopbackHost reports whether a host, with or without a port, is localhost or a loopback address.
func IsLoopbackHost(hostPort string) bool {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = strings.Trim(hostPort, "[]")
	}
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}
