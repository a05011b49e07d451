package operator_test

import (
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// startProxy runs oauth2-proxy in front of upstream, and returns its URL. Its one user, "operator", is in group.
func startProxy(t *testing.T, upstream, secret, group string) string {
	address, digest := testkit.ReserveAddress(t), sha1.Sum([]byte("password"))
	proxy := exec.CommandContext(t.Context(), testkit.FindProgram(t, "oauth2-proxy"),
		"--http-address", address, "--upstream", upstream, "--basic-auth-password", secret,
		"--htpasswd-file", testkit.WriteFile(t, "htpasswd", "operator:{SHA}"+base64.StdEncoding.EncodeToString(digest[:])), "--htpasswd-user-group", group,
		// The provider is required, and never called.
		"--provider", "github", "--client-id", "unused", "--client-secret", "unused", "--email-domain", "*", "--cookie-secret", strings.Repeat("0", 32))
	testkit.RequireNoError(t, proxy.Start())
	t.Cleanup(func() { _ = proxy.Wait() })
	return "http://" + address
}

func TestAuthenticatingProxyGivesItsUsersTheirRoles(t *testing.T) {
	t.Parallel()
	testkit.FindProgram(t, "oauth2-proxy")
	reserve := func() coordinator.Listener { return coordinator.Listener{Listen: testkit.ReserveAddress(t)} }
	node := provision.Node{Name: "a", Ingest: reserve(), Peer: reserve(), API: reserve()}
	files, err := provision.Create(provision.Options{Directory: t.TempDir(), Shards: [][]provision.Node{{node}}})
	testkit.RequireNoError(t, err)
	config, err := coordinator.LoadConfig(files.Coordinators[0].ConfigFile)
	testkit.RequireNoError(t, err)
	config.Proxy = coordinator.ProxyConfig{SecretFile: testkit.WriteFile(t, "secret", "secret\n"), AdminGroups: []string{"network"}, ReadGroups: []string{"support"}}
	stopped := make(chan error)
	go func() { stopped <- coordinator.Run(t.Context(), config, coordinator.Options{}) }()
	t.Cleanup(func() { testkit.RequireNoError(t, <-stopped) })

	admins, readers := startProxy(t, config.APIURL(), "secret", "network"), startProxy(t, config.APIURL(), "secret", "support")
	newToken := fmt.Sprintf(`{"name": "grafana", "role": "read", "token_hash": %q}`, base64.StdEncoding.EncodeToString(make([]byte, 32)))
	for _, test := range []struct {
		baseURL, method, path, body string
		header                      http.Header
		expectedStatus              int
		expectedFragment            string
	}{
		{readers, http.MethodGet, "/contract", "", nil, http.StatusOK, "relative_error"},
		{readers, http.MethodPost, "/tokens", newToken, http.Header{"X-Forwarded-Groups": {"network"}}, http.StatusForbidden, "has the role read"},
		{admins, http.MethodPost, "/tokens", newToken, http.Header{"Sec-Fetch-Site": {"cross-site"}}, http.StatusForbidden, "cross-origin"},
		{admins, http.MethodPost, "/tokens", newToken, nil, http.StatusOK, "grafana"},
		{admins, http.MethodGet, "/audit", "", nil, http.StatusOK, `"user operator"`},
		{startProxy(t, config.APIURL(), "secret", "sales"), http.MethodGet, "/contract", "", nil, http.StatusForbidden, "none of the groups"},
		{config.APIURL(), http.MethodGet, "/contract", "", http.Header{"X-Forwarded-Groups": {"network"}}, http.StatusUnauthorized, "not the secret"},
	} {
		testkit.WaitUntil(t, func() error {
			request, err := http.NewRequestWithContext(t.Context(), test.method, test.baseURL+api.BasePath+test.path, strings.NewReader(test.body))
			testkit.RequireNoError(t, err)
			if test.header != nil {
				request.Header = test.header
			}
			request.SetBasicAuth("operator", "password")
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if response.StatusCode == http.StatusBadGateway || response.StatusCode == http.StatusServiceUnavailable {
				return fmt.Errorf("the coordinator has yet to start: %s", body)
			}
			if response.StatusCode != test.expectedStatus || !strings.Contains(string(body), test.expectedFragment) {
				t.Errorf("%s %s with %v gives %d %s, expected %d and %q", test.method, test.path, test.header, response.StatusCode, body, test.expectedStatus, test.expectedFragment)
			}
			return err
		})
	}
}

func TestTokenAndAuditCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	create := exec.Command(c.executable, "token", "create", "deploy", "--role", "admin", "--expires-in", "1h", "--config", c.AdminConfigFile)
	secret, err := create.Output()
	testkit.RequireNoError(t, err)
	tokenPath := testkit.WriteFile(t, "deploy.token", secret)
	c.expectOutput(t, 0, "deploy  admin", "token", "list", "--token-file", tokenPath)
	c.expectOutput(t, 1, `role "owner"`, "token", "create", "other", "--role", "owner")
	c.expectOutput(t, 1, "not in the future", "token", "create", "other", "--role", "read", "--expires-in", "0s")
	c.expectOutput(t, 0, "Revoked", "token", "revoke", "deploy", "--token-file", tokenPath)
	c.expectOutput(t, 1, "is revoked", "token", "list", "--token-file", tokenPath)
	c.expectOutput(t, 0, ",token deploy,revoke token deploy\n", "audit", "--limit", "1", "--format", "csv")
}
