package server

import (
	"context"
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
)

func readStatus(err error) int {
	if err == nil {
		return http.StatusOK
	}
	return errortype.ConvertError(err).Status
}

func encodeBasic(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

// revokedAccess finds each secret to be a revoked token for one customer.
type revokedAccess struct{ api.Access }

func (revokedAccess) FindToken(context.Context, []byte) (api.Token, bool, error) {
	return api.Token{Name: "portal", Customer: "acme", State: api.TokenRevoked}, true, nil
}

func TestAuthorize(t *testing.T) {
	tokens := Options{ReadToken: "read", AdminToken: "admin"}
	rotating := Options{ReadToken: "new-read\r\n\r\nread\r\n", AdminToken: "new-admin\nadmin"}
	anonymous := Options{AnonymousReads: true}
	proxied := Options{AnonymousReads: true, Proxy: Proxy{Secrets: "secret", ReadGroups: []string{"*"}}}
	named := Options{AnonymousReads: true, Access: revokedAccess{}}
	for name, test := range map[string]struct {
		options              Options
		header, host, remote string
		expected             [3]int // by role
	}{
		"no token":               {tokens, "", "localhost", "127.0.0.1:1", [3]int{200, 401, 401}},
		"wrong token":            {tokens, "Bearer reads", "localhost", "127.0.0.1:1", [3]int{200, 401, 401}},
		"wrong scheme":           {tokens, "Basic admin", "localhost", "127.0.0.1:1", [3]int{200, 401, 401}},
		"read token":             {tokens, "bearer read", "c1", "192.0.2.1:1", [3]int{200, 200, 403}},
		"admin token":            {tokens, "Bearer admin", "c1", "192.0.2.1:1", [3]int{200, 200, 200}},
		"previous read token":    {rotating, "Bearer read", "c1", "192.0.2.1:1", [3]int{200, 200, 403}},
		"new admin token":        {rotating, "Bearer new-admin", "c1", "192.0.2.1:1", [3]int{200, 200, 200}},
		"empty line":             {rotating, "Bearer ", "c1", "192.0.2.1:1", [3]int{200, 401, 401}},
		"no tokens configured":   {Options{}, "Bearer ", "localhost", "127.0.0.1:1", [3]int{200, 401, 401}},
		"user of a proxy":        {proxied, "Basic " + encodeBasic("a:secret"), "c1", "192.0.2.1:1", [3]int{200, 200, 403}},
		"wrong secret":           {proxied, "Basic " + encodeBasic("a:other"), "localhost", "127.0.0.1:1", [3]int{200, 401, 401}},
		"no proxy configured":    {tokens, "Basic " + encodeBasic("a:"), "c1", "192.0.2.1:1", [3]int{200, 401, 401}},
		"anonymous":              {anonymous, "", "[::1]:7700", "[::1]:1", [3]int{200, 200, 401}},
		"anonymous beside named": {named, "", "localhost", "127.0.0.1:1", [3]int{200, 200, 401}},
		"revoked, not anonymous": {named, "Bearer portal", "localhost", "127.0.0.1:1", [3]int{200, 401, 401}},
		"anonymous from afar":    {anonymous, "", "localhost", "192.0.2.1:1", [3]int{200, 401, 401}},
		"anonymous, rebound DNS": {anonymous, "", "example.com:7700", "127.0.0.1:1", [3]int{200, 401, 401}},
	} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.Host = test.host
		request.RemoteAddr = test.remote
		request.Header.Set("Authorization", test.header)
		for required, expected := range test.expected {
			_, err := newGuard(test.options).authorize(request, role(required))
			if actual := readStatus(err); actual != expected {
				t.Errorf("%s: role %d gives %d, expected %d", name, required, actual, expected)
			}
		}
	}
}

func TestRateLimitDelaysAndRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(Options{AdminToken: "admin"})
		startTime := time.Now()
		queue := newReadQueue("reads", 1, time.Second)
		request := &http.Request{Header: http.Header{"Authorization": {"Bearer admin"}}}
		for range maxOpenReadCount + maxReadsPerSecond/10 {
			if status := readStatus(g.admit(request, roleRead, queue, func(*http.Request) error { return nil })); status != http.StatusOK {
				t.Fatalf("a read gives %d", status)
			}
		}
		if actual := time.Since(startTime).Round(time.Millisecond); actual != 100*time.Millisecond {
			t.Errorf("the burst and a tenth of a second's reads took %s of virtual time", actual)
		}
	})
}

func TestOnlyReadsAreRefusedWhileConnectionsAreScarce(t *testing.T) {
	g := newGuard(Options{AdminToken: "admin", LacksConnections: func() bool { return true }})
	request := &http.Request{Header: http.Header{"Authorization": {"Bearer admin"}}}
	for required, expected := range [3]int{200, 429, 200} {
		err := g.admit(request, role(required), newReadQueue("reads", 1, time.Second), func(*http.Request) error { return nil })
		if actual := readStatus(err); actual != expected {
			t.Errorf("role %d gives %d, expected %d", required, actual, expected)
		}
	}
}
