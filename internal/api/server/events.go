package server

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// The event names of the stream.
const (
	// eventEpoch carries an EpochStatus, when the newest epoch or its revision changes.
	eventEpoch = "epoch"
	// eventUnavailable carries a Problem, when queries begin to be refused.
	eventUnavailable = "unavailable"
)

// heartbeatInterval is the longest that an event stream is idle, apart from one ReadTimeout.
const heartbeatInterval = 5 * time.Second

// Streams look for an event only at multiples of eventInterval, so that they share one query.
const eventInterval = 200 * time.Millisecond

func (s *server) encodeEvent(layer traffic.Layer) ([]byte, error) {
	ctx, cancel := context.WithTimeout(query.WithLayer(context.Background(), layer), api.ReadTimeout)
	defer cancel()
	status, err := s.fetchEpochStatus(ctx, nil)
	name := eventEpoch
	payload := any(status)
	if err != nil {
		name = eventUnavailable
		payload = errortype.ConvertError(err)
	}
	data, _ := json.Marshal(payload) // Both payloads always encode.
	return fmt.Appendf(nil, "event: %s\ndata: %s\n\n", name, data), nil
}

func (s *server) serveEvents(w http.ResponseWriter, r *http.Request, _ url.Values) error {
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no")
	if r.Method == http.MethodHead {
		return nil
	}
	controller := http.NewResponseController(w)
	var sentAt time.Time
	authorizedAt, layer := time.Now(), query.FindLayer(r.Context())
	encodeEvent := func() ([]byte, error) { return s.encodeEvent(layer) }
	send := func(text string) bool {
		sentAt = time.Now()
		_ = controller.SetWriteDeadline(sentAt.Add(writeTimeout))
		_, err := w.Write([]byte(text))
		return err == nil && controller.Flush() == nil
	}
	for previous, isOpen := "", true; isOpen; {
		// A stream ends when its token is revoked or expires.
		if time.Since(authorizedAt) >= heartbeatInterval {
			if authorizedAt = time.Now(); !s.guard.mayRead(r) {
				break
			}
		}
		waitForChange := func(context.Context) {}
		if s.WatchAnswers != nil {
			waitForChange = s.WatchAnswers()
		}
		if event, _ := s.events.share(context.Background(), string(layer), encodeEvent); string(event) != previous {
			previous = string(event)
			isOpen = send(previous)
		} else if time.Since(sentAt) >= heartbeatInterval {
			isOpen = send(": heartbeat\n\n")
		}
		ctx, cancel := context.WithDeadline(r.Context(), sentAt.Add(heartbeatInterval))
		waitForChange(ctx)
		cancel()
		isOpen = isOpen && wait.Sleep(r.Context(), time.Until(time.Now().Truncate(eventInterval).Add(eventInterval)))
	}
	return nil
}
