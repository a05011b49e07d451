package server

import (
	"bytes"
	"cmp"
	"net/http"
	"net/http/pprof"
	"net/url"
	runtimepprof "runtime/pprof"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/wait"
)

// profileHandlers each read the parameter seconds.
var profileHandlers = map[string]http.Handler{
	"trace":     http.HandlerFunc(pprof.Trace),
	"heap":      pprof.Handler("heap"),
	"goroutine": pprof.Handler("goroutine"),
}

func serveProfile(w http.ResponseWriter, r *http.Request, parameters url.Values) error {
	if parameters.Get("kind") == "cpu" {
		return serveCPUProfile(w, r, cmp.Or(parameters.Get("seconds"), "30"))
	}
	handler := profileHandlers[parameters.Get("kind")]
	if handler == nil {
		return newBadRequest("kind %q is not one of cpu, heap, goroutine, trace", parameters.Get("kind"))
	}
	handler.ServeHTTP(w, r)
	return nil
}

// serveCPUProfile also takes a fraction of a second, unlike pprof.Profile, so that a profile can cover one phase of an epoch.
func serveCPUProfile(w http.ResponseWriter, r *http.Request, text string) error {
	const minSeconds, maxSeconds = 0.001, 3600
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || !(seconds >= minSeconds && seconds <= maxSeconds) {
		return newBadRequest("seconds is %q, expected a number from %g to %d", text, minSeconds, maxSeconds)
	}
	var profile bytes.Buffer
	if err := runtimepprof.StartCPUProfile(&profile); err != nil {
		return errortype.NewProblem(http.StatusConflict, "start the profile: %v", err)
	}
	wait.Sleep(r.Context(), time.Duration(seconds*float64(time.Second)))
	runtimepprof.StopCPUProfile()
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = profile.WriteTo(w) // The client has gone.
	return nil
}
