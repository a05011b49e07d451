package access_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// In each epoch, each of two edges has ownPackets of the customer acme and otherPackets of hidden-corp.
const ownPackets, otherPackets = 2_000_000, 777_000_001

// hiddenPattern matches the other customer, its source, its port, and the names of the edges, the region and the interface.
var hiddenPattern = regexp.MustCompile(`hidden|203\.0\.113|\b31337\b`)

type customerFleet struct {
	*testcluster.Cluster
	t      *testing.T
	secret string
	hosts  []*testcluster.Host
}

func startCustomerFleet(t *testing.T) *customerFleet {
	f := &customerFleet{Cluster: testcluster.Start(t, testcluster.Options{}), t: t}
	_, err := f.Admin().SetCustomers(t.Context(), []byte("prefix,customer\n192.0.2.0/24,acme\n198.51.100.0/24,hidden-corp\n"))
	testkit.RequireNoError(t, err)
	f.secret = createToken(t, f.Cluster, api.NewToken{Name: "portal", Role: api.RoleRead, Customer: "acme"})
	time.Sleep(traffic.EpochDuration)
	for _, name := range []string{"hidden-1", "hidden-2"} {
		host := f.NewHost(name)
		host.ListFlows = func(traffic.Epoch, traffic.Direction) []testcluster.Flow {
			return []testcluster.Flow{
				{Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("192.0.2.1"), SrcPort: 123, DstPort: 443, Packets: ownPackets, Bytes: 100 * ownPackets, Interface: "hidden0"},
				{Source: netip.MustParseAddr("203.0.113.1"), Destination: netip.MustParseAddr("198.51.100.1"), SrcPort: 31337, DstPort: 31337, Packets: otherPackets, Bytes: 100 * otherPackets, Interface: "hidden0"},
			}
		}
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "hidden-region"}))
		host.Start()
		f.hosts = append(f.hosts, host)
	}
	return f
}

// newTransport returns a transport to the API of c that keeps no connection.
func newTransport(c *testcluster.Cluster) *http.Transport {
	config, roots := c.Admin().Config(), x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(config.Authority))
	return &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots}, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		return config.Dial(ctx, network, address)
	}}
}

// call sends a request with the customer's token, and fails the test if the reply has anything of the rest of the fleet.
func (f *customerFleet) call(method, target string) (status int, body []byte) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.Admin().Config().URLs[0]+target, nil)
	testkit.RequireNoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.secret)
	response, err := newTransport(f.Cluster).RoundTrip(request)
	testkit.RequireNoError(f.t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	testkit.RequireNoError(f.t, err)
	if match := hiddenPattern.Find(body); match != nil && !strings.HasSuffix(target, "openapi.yaml") {
		f.t.Errorf("the reply to %s %s has %q: %s", method, target, match, body)
	}
	return response.StatusCode, body
}

// customerRules has the status of each route for a customer's token, and the query with which it is called. Each route needs one.
var customerRules = map[int][]string{
	http.StatusOK: {
		"GET /api/v1/count?dimension=dst_port&key=443", "GET /api/v1/top?dimension=customer", "GET /api/v1/series?dimension=customer&start=1m",
		"GET /api/v1/percentile?start=10m", "GET /api/v1/export", "GET /api/v1/export/steps?start=2m&step=1m",
		"GET /api/v1/openapi.yaml", "GET /healthz", "GET /readyz",
	},
	http.StatusForbidden: {
		"GET /api/v1/changes", "GET /api/v1/unusual", "GET /api/v1/export/percentiles", "GET /api/v1/export/samples", "GET /api/v1/search", "GET /api/v1/choices",
		"GET /api/v1/verdict", "GET /api/v1/status", "GET /api/v1/fleet", "GET /api/v1/explain", "GET /api/v1/events", "GET /metrics", "GET /api/v1/profile",
		"GET /api/v1/edges", "POST /api/v1/edges", "POST /api/v1/edges/update", "POST /api/v1/edges/remove", "POST /api/v1/edges/dates", "POST /api/v1/edges/confirm",
		"GET /api/v1/catalog-version", "POST /api/v1/activation", "GET /api/v1/regions", "POST /api/v1/regions/move", "GET /api/v1/labels", "POST /api/v1/labels",
		"GET /api/v1/join-tokens", "POST /api/v1/join-tokens", "POST /api/v1/join-tokens/revoke", "POST /api/v1/relays", "POST /api/v1/relays/remove",
		"GET /api/v1/tokens", "POST /api/v1/tokens", "POST /api/v1/tokens/revoke", "GET /api/v1/audit", "GET /api/v1/contract", "PUT /api/v1/contract",
		"GET /api/v1/customers", "PUT /api/v1/customers", "GET /api/v1/alerts", "PUT /api/v1/alerts", "GET /api/v1/alerts/history", "GET /api/v1/alerts/firing",
		"POST /api/v1/alerts/dry-run",
	},
}

// expectOwnNumbers fails unless each number of a reply is from the customer's traffic, or is one that states nothing of the fleet.
func (f *customerFleet) expectOwnNumbers(target, key string, value any) {
	switch typed := value.(type) {
	case map[string]any:
		for key, element := range typed {
			f.expectOwnNumbers(target, key, element)
		}
	case []any:
		for _, element := range typed {
			f.expectOwnNumbers(target, key, element)
		}
	case float64:
		isCount := slices.Contains([]string{"estimate", "lower", "upper"}, key)
		isSetting := slices.Contains([]string{"epoch", "confidence", "step_seconds", "percentile", "step_count", "gap_count", "row_tier"}, key)
		// No range of the test has over 100 epochs, in which acme has less than hidden-corp has in one.
		if isCount && typed > otherPackets || !isCount && !isSetting && typed != 0 && (typed != 1 || !strings.HasSuffix(key, "share")) {
			f.t.Errorf("the reply to %s has %s: %g", target, key, typed)
		}
	}
}

func (f *customerFleet) expectOwnReply(target string) {
	status, body := f.call(http.MethodGet, api.BasePath+target)
	if status != http.StatusOK || !bytes.Contains(body, []byte(`"estimate":`)) {
		f.t.Errorf("%s has the status %d and the reply %s, expected a count", target, status, body)
	}
	for decoder := json.NewDecoder(bytes.NewReader(body)); decoder.More(); {
		var reply any
		testkit.RequireNoError(f.t, decoder.Decode(&reply))
		f.expectOwnNumbers(target, "", reply)
	}
}

func TestCustomerTokenLearnsNothingElseFromAnyRoute(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		f := startCustomerFleet(t)
		time.Sleep(10 * time.Minute)
		f.hosts[1].Stop()
		time.Sleep(30 * time.Second)

		specification, err := openapi3.NewLoader().LoadFromData(api.Specification)
		testkit.RequireNoError(t, err)
		hasRule := map[string]bool{}
		for expected, calls := range customerRules {
			for _, call := range calls {
				method, target, _ := strings.Cut(call, " ")
				pattern, _, _ := strings.Cut(call, "?")
				hasRule[pattern] = true
				if status, body := f.call(method, target); status != expected {
					t.Errorf("%s has the status %d, expected %d: %s", call, status, expected, body)
				}
			}
		}
		for path, item := range specification.Paths.Map() {
			for method := range item.Operations() {
				if !hasRule[method+" "+path] {
					t.Errorf("customerRules lacks %s %s", method, path)
				}
			}
		}

		for _, target := range []string{
			"/top?dimension=customer", "/top?dimension=src_prefix", "/top?dimension=dst_port&start=5m", "/top?dimension=protocol+src_port", "/top?dimension=src_port&source=rows&start=5m",
			"/count?dimension=customer&key=acme&customer=acme&at=3m", "/count?dimension=src_prefix&key=0.0.0.0/0", "/series?dimension=dst_port&start=1m",
			"/series?dimension=src_port&key=123&start=1m", "/percentile?start=10m", "/export?start=5m", "/export/steps?start=5m&step=1m&dimension=dst_port",
		} {
			f.expectOwnReply(strings.ReplaceAll(target, "+", "%2B"))
		}
		for _, target := range []string{"/export?format=csv", "/export/steps?start=5m&step=1m&format=csv"} {
			if _, body := f.call(http.MethodGet, api.BasePath+target); !bytes.Contains(body, []byte("acme")) || regexp.MustCompile(`,\d{10,},`).Match(body) {
				t.Errorf("the reply to %s is %s, expected acme and no total of the fleet", target, body)
			}
		}
		// The refusal of a customer that exists must equal that of one that does not.
		for _, target := range []string{
			"/count?dimension=customer&key=hidden-corp", "/count?dimension=customer&key=absent", "/count?dimension=customer&key=none", "/top?dimension=dst_port&customer=hidden-corp",
			"/percentile?start=10m&key=hidden-corp", "/top?dimension=customer%2Bdst_port", "/top?dimension=edge", "/top?dimension=interface", "/top?dimension=label.role",
			"/top?dimension=dst_port&region=absent", "/top?dimension=dst_port&interface=eth0", "/count?dimension=dst_port&key=443&expand=regions",
		} {
			if status, body := f.call(http.MethodGet, api.BasePath+target); status != http.StatusForbidden {
				t.Errorf("%s has the status %d, expected a refusal: %s", target, status, body)
			}
		}
	})
}

func TestCustomerTokenGetsItsCountsAndTheirPartialMark(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		f := startCustomerFleet(t)
		reader := f.Shards[0][0].NewClient(f.secret)
		for edgeCount := 2; edgeCount >= 0; edgeCount-- {
			time.Sleep(40 * time.Second)
			answer, err := reader.Query(t.Context(), query.Request{Dimension: traffic.Customer})
			testkit.RequireNoError(t, err)
			expected := float64(edgeCount * ownPackets)
			if len(answer.Results) != min(edgeCount, 1) || answer.Partial != (edgeCount < 2) || edgeCount > 0 && (answer.Results[0].Estimate < expected/2 || answer.Results[0].Estimate > 1.5*expected) {
				t.Errorf("with %d edges the answer is %+v, expected %g packets", edgeCount, answer, expected)
			}
			if edgeCount > 0 {
				f.hosts[edgeCount-1].Stop()
			}
		}
		for fragment, token := range map[string]api.NewToken{
			"has no customer": {Role: api.RoleRead, Customer: "none"}, `no customer "ACME"`: {Role: api.RoleRead, Customer: "ACME"}, "the role read": {Role: api.RoleAdmin, Customer: "acme"},
		} {
			token.Name = "refused"
			if _, err := f.Admin().CreateToken(t.Context(), token); err == nil || !strings.Contains(err.Error(), fragment) {
				t.Errorf("%+v has the error %v, expected %q", token, err, fragment)
			}
		}
	})
}
