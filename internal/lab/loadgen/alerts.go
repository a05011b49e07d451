package loadgen

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"gonum.org/v1/gonum/stat"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/connlimit"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// ruleWarmup lets the rules reach every edge, and the alerts of the scenario's own traffic fire.
	ruleWarmup = 25 * time.Second
	// alertTimeout is how long after its start a flood counts as missed.
	alertTimeout          = 15 * time.Second
	signaturePollInterval = 200 * time.Millisecond
)

var (
	burstRule = alert.Rule{
		Name: "Burst", Dimension: traffic.DstAddr, Filters: map[traffic.Dimension]string{traffic.Protocol: "udp"}, Window: alert.Duration(time.Second),
		Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: workload.BurstThreshold},
	}
	floodRule = alert.Rule{Name: "Flood", Dimension: traffic.SrcPrefix, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: workload.FloodThreshold}}
)

// AlertsConfig holds the parameters of MeasureAlerts.
type AlertsConfig struct {
	FirstEpoch traffic.Epoch
	// FloodInterval is that of the hosts.
	FloodInterval time.Duration
	FloodCount    int
	// ListenAddress receives the webhook of the Alertmanager at AlertmanagerURL.
	ListenAddress, AlertmanagerURL string
}

// RuleDelays has the delays for the floods of one rule.
type RuleDelays struct {
	// Notification runs from a flood's first packet to the webhook.
	Notification Delays `json:"notification"`
	// Signature runs from the webhook until the API has the verdict attack.
	Signature Delays `json:"signature"`
}

// Delays describes one delay for each flood.
type Delays struct {
	MissedCount int     `json:"missed_count"`
	P50         float64 `json:"p50_seconds"`
	P95         float64 `json:"p95_seconds"`
	Max         float64 `json:"max_seconds"`
	// Seconds has the delay of each flood in order, and alertTimeout for a missed one.
	Seconds []float64 `json:"seconds"`
}

func (d *Delays) addDelay(delay time.Duration) {
	if delay >= alertTimeout {
		d.MissedCount++
	}
	d.Seconds = append(d.Seconds, float64(min(delay, alertTimeout).Milliseconds())/1000)
	sorted := slices.Sorted(slices.Values(d.Seconds))
	d.P50, d.P95, d.Max = stat.Quantile(0.5, stat.Empirical, sorted, nil), stat.Quantile(0.95, stat.Empirical, sorted, nil), slices.Max(sorted)
}

// MeasureAlerts replaces the cluster's rules, and times the alerts for the floods of the hosts.
// It returns the delays by rule, with an error if a flood was not notified.
func MeasureAlerts(ctx context.Context, admin *client.Client, w *workload.Workload, config AlertsConfig) (map[string]*RuleDelays, error) {
	if config.FloodInterval <= 0 {
		return nil, fmt.Errorf("the flood interval is %s, expected the positive one of the hosts", config.FloodInterval)
	}
	listener, err := network.ListenTCP(config.ListenAddress)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	webhook := &webhookReceiver{timeSignature: func(id string) time.Duration { return timeSignature(ctx, admin, id) }}
	server := connlimit.NewHTTPServer(webhook)
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // It fails only by Close, or else every flood is missed.
	if _, err := admin.SetAlerts(ctx, alert.Config{Alertmanagers: []string{config.AlertmanagerURL}, Rules: []alert.Rule{burstRule, floodRule}}); err != nil {
		return nil, err
	}
	delays := map[string]*RuleDelays{burstRule.Name: {}, floodRule.Name: {}}
	number := 0
	for time.Until(config.FirstEpoch.Start().Add(w.NewFlood(number, config.FloodInterval).Start)) < ruleWarmup {
		number++
	}
	for end := number + config.FloodCount; number < end; number++ {
		flood := w.NewFlood(number, config.FloodInterval)
		start := config.FirstEpoch.Start().Add(flood.Start)
		if !wait.Sleep(ctx, time.Until(start.Add(alertTimeout))) {
			return nil, ctx.Err()
		}
		labels := alertLabels{floodRule.Name, flood.Source.String()}
		if flood.IsBurst {
			labels = alertLabels{burstRule.Name, flood.Destination.String()}
		}
		if first, isNotified := webhook.notifications.Load(labels); isNotified {
			delays[labels.Rule].Notification.addDelay(first.(*notification).time.Sub(start))
			delays[labels.Rule].Signature.addDelay(first.(*notification).waitForSignature())
		} else {
			delays[labels.Rule].Notification.addDelay(alertTimeout)
			err = fmt.Errorf("rule %s did not notify of %s within %s", labels.Rule, labels.Key, alertTimeout)
		}
	}
	return delays, err
}

// timeSignature returns the time until a firing has the verdict attack, or at least alertTimeout.
func timeSignature(ctx context.Context, admin *client.Client, id string) time.Duration {
	for start := time.Now(); time.Since(start) < alertTimeout && wait.Sleep(ctx, signaturePollInterval); {
		if firing, err := admin.ReadFiring(ctx, id); err == nil && firing.Evidence.HasRule() {
			return time.Since(start)
		}
	}
	return alertTimeout
}

type alertLabels struct {
	Rule string `json:"alertname"`
	Key  string `json:"key"`
}

type notification struct {
	time             time.Time
	waitForSignature func() time.Duration
}

type webhookReceiver struct {
	timeSignature func(id string) time.Duration
	// notifications has the first *notification for each alertLabels.
	notifications sync.Map
}

func (r *webhookReceiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var body struct {
		Alerts []struct {
			Labels      alertLabels
			Annotations struct{ ID string }
		}
	}
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
	}
	for _, notified := range body.Alerts {
		first := &notification{time.Now(), sync.OnceValue(func() time.Duration { return r.timeSignature(notified.Annotations.ID) })}
		if _, isRepeated := r.notifications.LoadOrStore(notified.Labels, first); !isRepeated {
			go first.waitForSignature()
		}
	}
}
