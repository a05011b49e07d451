package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// testadmin-5: release 2b44958 served a plain revocation, and erased the token's refused hosts.
func TestEarlierReleaseRefusesEveryRevocation(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("leaked") {
			_, _ = w.Write([]byte("{}"))
			return
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(w).Encode(errortype.NewProblem(http.StatusBadRequest, `parameter "leaked" is unknown; this endpoint takes [name]`))
	}))
	defer server.Close()
	created, err := New(Config{URLs: []string{server.URL}})
	testkit.RequireNoError(t, err)
	defer created.Close()
	for _, isLeaked := range []bool{false, true} {
		if _, err := created.RevokeJoinToken(t.Context(), "fra", isLeaked); err == nil || !strings.Contains(err.Error(), "is not revoked") {
			t.Errorf("with isLeaked %t, the revocation returned %v, expected a refusal", isLeaked, err)
		}
	}
}
