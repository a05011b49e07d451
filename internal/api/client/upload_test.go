package client_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestLargeCustomerMapIsSentCompressed(t *testing.T) {
	if testing.Short() {
		t.Skip("compresses 128 MiB, which is slow under the race detector")
	}
	var requestCount atomic.Int32
	var receivedBytes atomic.Int64
	url := startFaultyServer(t, &requestCount, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if r.Method != http.MethodPut {
			_, _ = io.WriteString(w, "1") // The catalog's version.
			return
		}
		if reader, err := gzip.NewReader(io.LimitReader(r.Body, api.MaxCustomerMapBytes)); err == nil {
			byteCount, _ := io.Copy(io.Discard, reader)
			receivedBytes.Store(byteCount)
		}
		_, _ = io.WriteString(w, "{}")
	})
	csv := bytes.Repeat([]byte("192.0.2.0/24,ab\n"), api.MaxCustomerMapBytes/16+1)
	_, err := newClient(t, client.Config{URLs: []string{url}}).ChangeCustomers(t.Context(), csv, api.CustomerMapOptions{})
	testkit.RequireNoError(t, err)
	if actual := receivedBytes.Load(); actual != int64(len(csv)) {
		t.Errorf("the server has decompressed %d bytes, expected %d", actual, len(csv))
	}
}
