package access_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestTokenThatIsRevokedDuringItsCallChangesNothing(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		// The first coordinator commits the change, and the second forwards it.
		for _, node := range c.ListNodes() {
			secret := createToken(t, c, api.NewToken{Name: "departing", Role: api.RoleAdmin})
			body, writer := io.Pipe()
			revocationErr := make(chan error, 1)
			go func() {
				time.Sleep(time.Second)
				revocationErr <- c.Admin().RevokeToken(t.Context(), "departing")
				writer.CloseWithError(json.NewEncoder(writer).Encode(api.NewToken{Name: "successor", Role: api.RoleAdmin, TokenHash: pki.HashToken("next")}))
			}()
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.Config.APIURL()+api.BasePath+"/tokens", body)
			testkit.RequireNoError(t, err)
			request.Header.Set("Authorization", "Bearer "+secret)
			response, err := newTransport(c).RoundTrip(request)
			testkit.RequireNoError(t, errors.Join(err, <-revocationErr))
			reply, err := io.ReadAll(response.Body)
			testkit.RequireNoError(t, errors.Join(err, response.Body.Close()))
			if !strings.Contains(string(reply), "was revoked or has expired during the call") {
				t.Errorf("%s replies %s, expected a refusal of the revoked token", node.Config.Name, reply)
			}
			expectStatus(t, c.ListNodes(), "next", "nor a named one")
		}
	})
}

func TestTokenOutlastsAMistakenMapAndNotTheReuseOfItsName(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{})
		setMap := func(rows, expectedReason string) {
			t.Helper()
			csv := []byte("prefix,customer\n198.51.100.0/24,bolt\n" + rows)
			_, err := c.Admin().SetCustomers(t.Context(), csv)
			if expectedReason != "" {
				if !errors.Is(err, errortype.ErrConflict) || !strings.Contains(err.Error(), expectedReason) {
					t.Errorf("the rows %q give the error %v, expected a conflict with %q", rows, err, expectedReason)
				}
				_, err = c.Admin().ChangeCustomers(t.Context(), csv, api.CustomerMapOptions{IsConfirmed: true})
			}
			testkit.RequireNoError(t, err)
		}
		setMap("192.0.2.0/24,acme\n", "")
		createToken(t, c, api.NewToken{Name: "portal", Role: api.RoleRead, Customer: "acme"})
		expectState := func(expected api.TokenState) {
			t.Helper()
			if tokens, err := c.Admin().ListTokens(t.Context()); err != nil || len(tokens) != 1 || tokens[0].State != expected {
				t.Fatalf("the tokens are %+v, %v, expected one that is %s", tokens, err, expected)
			}
		}
		setMap("192.0.2.0/25,acme\n", "")
		setMap("", `drops customer "acme", whose token "portal"`)
		setMap("192.0.2.0/25,acme\n", "")
		expectState(api.TokenUsable)
		setMap("", `drops customer "acme", whose token "portal"`)
		setMap("203.0.113.0/24,acme\n", `reuses the name "acme" with other addresses, which revokes the earlier token "portal"`)
		expectState(api.TokenRevoked)
		setMap("", "")
		setMap("192.0.2.0/24,acme\n", "")
	})
}
