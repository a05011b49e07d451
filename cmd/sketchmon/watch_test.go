package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A late join makes an epoch partial, with the same revision and the same covered edges.
func TestWatchPrintsAnEpochAgainWhenItBecomesPartial(t *testing.T) {
	startQueryServer(t)
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(query.Answer{Dimension: traffic.NamedDimension{Dimension: traffic.DstPort}, Measure: traffic.Packets, Partial: requestCount.Add(1) > 1})
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(executeLine(ctx, writer, "top --watch -o json --url "+server.URL)) }()
	lines := bufio.NewScanner(reader)
	for _, expected := range []string{`"partial":false`, `"partial":true`} {
		if lines.Scan(); !strings.Contains(lines.Text(), expected) {
			t.Errorf("line = %q (%v), expected %s", lines.Text(), lines.Err(), expected)
		}
	}
	cancel()
	_, _ = io.Copy(io.Discard, reader)
}
