package httpurl

import (
	"fmt"
	"net/http"
)

const maxRedirectCount = 10

// CheckRedirect is the field of http.Client. It follows only a redirect that repeats the request, and keeps its
// encryption. After status 301, 302 or 303, a client would replace a change with a GET, and report that one's success.
func CheckRedirect(request *http.Request, earlier []*http.Request) error {
	first := earlier[0]
	isDowngrade := first.URL.Scheme == "https" && request.URL.Scheme != "https"
	if request.Method != first.Method || isDowngrade || len(earlier) > maxRedirectCount {
		return fmt.Errorf("status %s redirects to %s; configure the final URL", request.Response.Status, Redact(request.URL.String()))
	}
	return nil
}
