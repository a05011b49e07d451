package coordinator_test

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestAPIAcceptsTLS12(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		node := testcluster.Start(t, testcluster.Options{ShardCount: 1, MemberCount: 1, EditConfig: func(config *coordinator.Config) {
			config.API, config.AnonymousReads = coordinator.Listener{Listen: "192.0.2.1:7700"}, false
		}}).ListNodes()[0]
		config, err := pki.NewClientConfig([]byte(node.Client.Config().Authority))
		testkit.RequireNoError(t, err)
		config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
		proxy := http.Client{Transport: &http.Transport{TLSClientConfig: config, DialContext: node.Client.Config().Dial, DisableKeepAlives: true}}
		response, err := proxy.Get(node.Config.APIURL() + "/healthz")
		testkit.RequireNoError(t, err)
		defer response.Body.Close()
		if response.TLS == nil || response.StatusCode != http.StatusOK {
			t.Errorf("the response is %+v, expected status 200 over TLS", response)
		}
	})
}
