package testcluster

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"regexp"
	"strconv"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// ReadMetric scrapes the coordinator, and returns the value of a metric without labels.
func (n *Node) ReadMetric(name string) float64 {
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (\S+)$`).FindStringSubmatch(n.FetchText("/metrics"))
	if match == nil {
		n.cluster.t.Fatalf("%s has no metric %s", n.Config.Name, name)
	}
	value, err := strconv.ParseFloat(match[1], 64)
	testkit.RequireNoError(n.cluster.t, err)
	return value
}

// Fetch returns the node's reply to a GET of target, which is a path and a query, with the admin token.
func (n *Node) Fetch(target string) *http.Response {
	c := n.cluster
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(c.clientConfig.Authority))
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true,
		DialContext: c.network.DialHTTP,
	}
	request, err := http.NewRequest(http.MethodGet, n.Config.APIURL()+target, nil)
	testkit.RequireNoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.clientConfig.Token)
	response, err := transport.RoundTrip(request)
	testkit.RequireNoError(c.t, err)
	return response
}

// FetchText returns the body of the reply of Fetch.
func (n *Node) FetchText(target string) string {
	response := n.Fetch(target)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	testkit.RequireNoError(n.cluster.t, err)
	return string(text)
}
