package backups

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestCallToAHungDirectoryEndsWithItsContext(t *testing.T) {
	directory := t.TempDir()
	// Reading a FIFO blocks until it has a writer.
	testkit.RequireNoError(t, syscall.Mkfifo(filepath.Join(directory, "hung"), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := directoryBucket(directory).getObject(ctx, "hung"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the error is %v, expected that of the context", err)
	}
	putObject := func() error { return directoryBucket(directory).putObject(t.Context(), "object", nil) }
	if putObject() == nil {
		t.Error("an object was stored while an earlier call hangs")
	}
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "hung"), nil, 0o600))
	testkit.WaitUntil(t, putObject)
}

func TestObjectHasAChecksumAndItsKeyIsReadWhole(t *testing.T) {
	const secret = "a#b;c\\"
	path := testkit.WriteFile(t, "credentials", "[default]\naws_access_key_id = id\naws_secret_access_key = "+secret+"\n")
	keys, err := readCredentials(path)
	testkit.RequireNoError(t, err)
	if key, _ := keys.GetWithContext(nil); key.SecretAccessKey != secret {
		t.Errorf("the secret key is %q, expected %q", key.SecretAccessKey, secret)
	}
	// This is the rule of a bucket with Object Lock.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-MD5") == "" {
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer server.Close()
	locked, err := openS3Bucket(server.URL+"/bucket?region=local", path)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, locked.putObject(t.Context(), "object", []byte("data")))
}
