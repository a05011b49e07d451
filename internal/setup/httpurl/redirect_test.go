package httpurl

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestRedirectKeepsEncryption(t *testing.T) {
	first := httptest.NewRequest(http.MethodGet, "https://coordinator.test/old", nil)
	for target, isFollowed := range map[string]bool{"https://coordinator.test/new": true, "http://coordinator.test/new": false} {
		request := httptest.NewRequest(http.MethodGet, target, nil)
		request.Response = &http.Response{Status: "308 Permanent Redirect"}
		if err := CheckRedirect(request, []*http.Request{first}); (err == nil) != isFollowed {
			t.Errorf("the redirect to %s has the error %v, expected it to be followed: %t", target, err, isFollowed)
		}
	}
}
