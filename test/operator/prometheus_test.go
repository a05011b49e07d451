package operator_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api/apitest"
)

func TestPrometheusRulesAndExample(t *testing.T) {
	promtool := apitest.FindProgram(t, "promtool")
	for _, arguments := range []string{"test rules rules_test.yaml", "check config --syntax-only prometheus.yaml"} {
		command := exec.Command(promtool, strings.Fields(arguments)...)
		command.Dir = "../../deploy/prometheus"
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v:\n%s", arguments, err, output)
		}
	}
}

func TestPrometheusServesTheDashboardAndRules(t *testing.T) {
	t.Parallel()
	apitest.FindProgram(t, "prometheus")
	c := startCluster(t)
	var targets []string
	for _, coordinator := range c.Coordinators {
		targets = append(targets, strings.TrimPrefix(coordinator.APIURL, "http://"))
	}
	prometheusURL := apitest.StartPrometheus(t, fmt.Sprintf(
		"scrape_configs: [{job_name: sketchmon-coordinator, scrape_interval: 2s, static_configs: [{targets: [%s]}]}]", `"`+strings.Join(targets, `","`)+`"`))
	waitForSeries := func(expression string) {
		t.Helper()
		apitest.WaitUntil(t, func() error {
			var reply struct{ Data struct{ Result []any } }
			apitest.Check(t, apitest.GetJSON(prometheusURL+"/api/v1/query?query="+url.QueryEscape(expression), &reply))
			if len(reply.Data.Result) == 0 {
				return fmt.Errorf("%s has no result", expression)
			}
			return nil
		})
	}
	// The trace has 1,000 packets/s to port 443. Each of the three coordinators exports its bounds.
	const port = `sketchmon_key_packets_per_second{dimension="dst_port", key="443", bound=%q}`
	waitForSeries(fmt.Sprintf("count(700 < "+port+" <= ignoring (bound) ("+port+" < 1300)) == 3", "lower", "upper"))
	c.expectOutput(t, 0, "443", "top", "--dimension", "dst_port")

	text, err := os.ReadFile("../../deploy/grafana/dashboard.json")
	apitest.Check(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	apitest.Check(t, json.Unmarshal(text, &dashboard))
	variables := strings.NewReplacer("$dimension", "dst_port", "$selection", "top", "$key", "443")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			waitForSeries(variables.Replace(target.Expr))
		}
	}

	// The demo's edges have no endpoint to scrape, so only the coordinators' rules are checked.
	rules, err := os.ReadFile("../../deploy/prometheus/rules.yaml")
	apitest.Check(t, err)
	clusterRules, _, _ := strings.Cut(string(rules), "name: sketchmon-edge")
	for _, name := range regexp.MustCompile(`sketchmon_\w+`).FindAllString(clusterRules, -1) {
		waitForSeries(name)
	}
}
