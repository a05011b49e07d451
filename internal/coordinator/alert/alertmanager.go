package alert

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// alertLifetime is how long Alertmanager keeps an alert firing with no news of it. It is
// long so that the loss of a quorum, which is a loss of data, does not clear an alert.
const alertLifetime = 24 * time.Hour

// postableAlert is an element of the body of Alertmanager's POST /api/v2/alerts.
type postableAlert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
}

// formatRate uses no prefix below 1, since milli would be read as mega.
func (a Alert) formatRate(rate float64) string {
	if rate < 1 {
		return humanize.FtoaWithDigits(rate, 2) + " " + string(a.Unit)
	}
	return humanize.SIWithDigits(rate, 2, string(a.Unit))
}

// buildPageLink returns the URL of the alert on the page at pageURL, or "" if there is no page.
func (a Alert) buildPageLink(pageURL string) string {
	if pageURL == "" {
		return ""
	}
	parameters := url.Values{}
	for name, value := range map[string]string{
		"view": "alerts", "firing": a.ID, "rule": a.Rule, "key": a.Key, "dimension": a.Labels["dimension"], "direction": a.Direction.String(),
		"measure": string(a.Unit.Measure()), "layer": string(a.Layer), "region": a.Region, "edge": a.Edge, "label": a.Labels["match_labels"],
		"epoch": fmt.Sprint(cmp.Or(a.FiredEpoch, traffic.EpochAt(a.Since))),
	} {
		if value != "" {
			parameters.Set(name, value)
		}
	}
	for field, value := range a.Filters {
		parameters.Set(field.String(), value)
	}
	return pageURL + "/?" + parameters.Encode()
}

func newPostableAlert(alert Alert, pageURL string, sender Sender, now time.Time) postableAlert {
	alert.widenBounds()
	formatRate := alert.formatRate
	formatNumber := func(rate float64) string { return strconv.FormatFloat(rate, 'f', -1, 64) }
	threshold := "the threshold is " + formatRate(alert.Above)
	if alert.IsBelow() {
		threshold = "the minimum is " + formatRate(alert.Below)
	}
	if alert.Baseline != nil {
		threshold += "; " + alert.FormatBaseline()
	}
	summary := fmt.Sprintf("%s %s%s is at %s (%s to %s); %s.", alert.Labels["dimension"], query.FormatNamedKey(alert.Key, alert.KeyName), FormatFilters(alert.Filters)+alert.FormatGroup(),
		formatRate(alert.Estimate), formatRate(alert.Lower), formatRate(alert.Upper), threshold)
	switch {
	case alert.IsLoss():
		summary = fmt.Sprintf("Edges lose %s to %s before they can count it, most on %s. It may all belong to %s %s; %s.",
			formatRate(alert.Lower), formatRate(alert.Upper), strings.Join(alert.LossEdges, ", "), alert.Labels["dimension"], alert.Key, threshold)
	case alert.IsRateUnknown:
		summary = fmt.Sprintf("The rate of %s %s is unknown, since no edge is covered; %s.", alert.Labels["dimension"], alert.Key, threshold)
		formatNumber = func(float64) string { return "NaN" }
	case !alert.WindowEnd.IsZero():
		summary += fmt.Sprintf(" That counts only %s, on the edges where the key has risen, so the true rate may be higher.", alert.WindowEnd.Sub(alert.WindowStart))
	case alert.Partial:
		summary += " The answer is partial, so the true rate may be higher."
	}
	if shard := alert.Labels[fallbackLabel]; shard != "" {
		summary += fmt.Sprintf(" Shard %s has only its own edges, since shard 0 is out of contact.", shard)
	}
	if alert.SplitExcess > 0 {
		summary += fmt.Sprintf(" Of that, %s is from a /24 or /48 that spans several systems or countries.", formatRate(alert.SplitExcess))
	}
	if alert.IsLate() {
		period := "rate at"
		if alert.IsMinuteMean {
			period = "mean of the minute from"
		}
		summary += fmt.Sprintf(" This alert is late: that was the %s %s.", period, alert.Epoch.Start().UTC().Format(time.RFC3339))
	}
	if alert.Resolution != "" && alert.Resolution != Cleared {
		summary += fmt.Sprintf(" The alert ended as %s, and the rate may still be past the threshold.", alert.Resolution)
	}
	startsAt, endsAt := alert.Since, alert.ResolvedAt
	if alert.isDuplicate {
		endsAt = now.Add(lateAlertDuration)
	} else if alert.IsFiring() {
		endsAt = now.Add(alertLifetime)
		// Alertmanager measures group_wait from startsAt, and Since is at least an epoch old. It keeps the earliest
		// startsAt of an alert's posts, so the wait runs from the first post, and the post with evidence restores Since.
		if alert.Evidence == nil && !alert.IsBelow() && !alert.IsLoss() {
			startsAt = now
		}
	}
	posted := postableAlert{
		Labels:       alert.Labels,
		StartsAt:     startsAt,
		EndsAt:       endsAt,
		GeneratorURL: alert.buildPageLink(pageURL),
		Annotations: map[string]string{
			"summary": summary, "epoch": fmt.Sprint(alert.Epoch), "partial": strconv.FormatBool(alert.Partial),
			"estimate": formatNumber(alert.Estimate), "lower": formatNumber(alert.Lower), "upper": formatNumber(alert.Upper),
			"resolution": string(alert.Resolution), "evidence": strings.Join(alert.FormatEvidence(), "\n"),
			"id": alert.ID, "since": alert.Since.UTC().Format(time.RFC3339Nano), "signature": alert.FormatSignature(),
			senderAnnotation: sender.String(),
		},
	}
	if alert.Baseline != nil {
		posted.Annotations["baseline"] = strconv.FormatFloat(alert.Baseline.Rate, 'f', -1, 64)
	}
	return posted
}

// deliverAlerts sends alerts to the Alertmanager at baseURL, and returns those that it has accepted. It begins with
// the last, whose transitions are the newest, so that a slow link delays only the repeats.
func (m *Manager) deliverAlerts(ctx context.Context, baseURL string, alerts []Alert, now time.Time) (accepted []Alert, err error) {
	encoded, sender := make([][]byte, len(alerts)), m.Cluster.IdentifySender()
	for index := range encoded {
		if encoded[index], err = json.Marshal(newPostableAlert(alerts[len(alerts)-1-index], m.PageURL, sender, now)); err != nil {
			return nil, err
		}
	}
	var isAccepted []bool
	err = callAlertmanager(m.Dial, baseURL, func(p poster) (err error) {
		isAccepted, err = p.postBatches(ctx, encoded)
		return err
	})
	for index := range isAccepted {
		if isAccepted[index] {
			accepted = append(accepted, alerts[len(alerts)-1-index])
		}
	}
	return accepted, err
}
