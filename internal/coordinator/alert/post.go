package alert

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/httpurl"
)

const (
	// postTimeout limits one request, with the TCP and TLS handshakes of a delivery's first.
	postTimeout = 10 * time.Second
	// maxBatchBytes is half of the default limit of nginx on a request's body.
	maxBatchBytes = 512 << 10
	maxListBytes  = 256 << 20
)

// DialFunc connects to an Alertmanager, or to its proxy.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// statusError is a reply with a status other than 200.
type statusError struct {
	code int
	text string
}

func (e statusError) Error() string { return e.text }

// poster sends one delivery to one Alertmanager. No later delivery reuses its connection, which may be
// dead by then, or lead to a former address.
type poster struct {
	client  *http.Client
	address string
	// mayQuote is set if the URL has no secret. An error page can repeat the request in any encoding.
	mayQuote bool
}

// callAlertmanager gives call a poster for the Alertmanager at baseURL. The error has none of the secrets in baseURL.
func callAlertmanager(dial DialFunc, baseURL string, call func(poster) error) error {
	base, err := httpurl.Parse(baseURL)
	if err != nil {
		return err
	}
	transport := &http.Transport{
		Proxy:       http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
	}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, Timeout: postTimeout, CheckRedirect: httpurl.CheckRedirect}
	err = call(poster{client, base.JoinPath("api/v2/alerts").String(), !httpurl.HasSecrets(base)})
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		err = urlError.Err // Its own text has the URL.
	}
	if err != nil {
		err = fmt.Errorf("%s: %s", httpurl.Redact(baseURL), httpurl.RemoveSecrets(err.Error(), base))
	}
	return err
}

// fetchAlerts returns the alerts that fire, also the silenced and the inhibited ones.
func (p poster) fetchAlerts(ctx context.Context) (alerts []postableAlert, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.address, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET has status %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxListBytes)).Decode(&alerts)
	return alerts, err
}

// postBatches reports which of the encoded alerts were accepted. It halves the batches while a proxy refuses their size.
// A batch that is refused for its content holds back no other.
func (p poster) postBatches(ctx context.Context, alerts [][]byte) (isAccepted []bool, firstErr error) {
	for maxBytes := maxBatchBytes; len(isAccepted) < len(alerts); {
		body, count := joinBatch(alerts[len(isAccepted):], maxBytes)
		err := p.postBatch(ctx, body)
		refusal, _ := errors.AsType[statusError](err)
		isTooLarge := refusal.code == http.StatusRequestEntityTooLarge
		if isTooLarge && count > 1 {
			maxBytes = len(body) / 2
			continue
		}
		firstErr = cmp.Or(firstErr, err)
		if err != nil && !isTooLarge && refusal.code != http.StatusBadRequest {
			break
		}
		isAccepted = append(isAccepted, slices.Repeat([]bool{err == nil}, count)...)
	}
	return isAccepted, firstErr
}

// joinBatch returns a JSON array of the first count alerts: one, or as many as fit in maxBytes.
func joinBatch(alerts [][]byte, maxBytes int) (body []byte, count int) {
	body = append([]byte{'['}, alerts[0]...)
	for count = 1; count < len(alerts) && len(body)+len(alerts[count])+len(",]") <= maxBytes; count++ {
		body = append(append(body, ','), alerts[count]...)
	}
	return append(body, ']'), count
}

// postBatch succeeds only on Alertmanager's own reply, which has status 200 and no body.
func (p poster) postBatch(ctx context.Context, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	detail, err := io.ReadAll(io.LimitReader(response.Body, maxTextBytes))
	switch code := response.StatusCode; {
	case code != http.StatusOK && p.mayQuote:
		return statusError{code, fmt.Sprintf("status %s: %s", response.Status, bytes.TrimSpace(detail))}
	case code != http.StatusOK:
		return statusError{code, fmt.Sprintf("status %d %s", code, http.StatusText(code))}
	case len(detail) > 0:
		return errors.New("the reply has a body, so it is not from Alertmanager; it may be a proxy's web page, such as a login form")
	}
	return err
}
