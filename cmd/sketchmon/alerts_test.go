package main

import (
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestUnprovedRuleIsCommentedOutUnlessRequested(t *testing.T) {
	const id = "1799449180-3fa9c2d41b07"
	backend := apitest.NewBackend(t)
	manager := apitest.NewAlertManager(backend, new(apitest.AlertStore))
	found := &signature.Signature{Verdict: signature.Unproved, Summary: "UDP flood", Terms: []signature.Term{
		{Vector: "UDP flood", Match: map[traffic.Dimension][]string{traffic.Protocol: {"udp"}, traffic.DstPort: {"443"}}},
	}}
	testkit.RequireNoError(t, manager.History.StoreFirings(t.Context(), []alert.Alert{{
		ID: id, Rule: "Flood", Unit: alert.PacketsPerSecond, Since: time.Unix(1799449180, 0), Labels: map[string]string{},
		Evidence: &evidence.Evidence{Signature: found, Tables: []evidence.Table{}},
	}}, 1))
	url := apitest.Serve(t, apiserver.Options{Backend: backend, Alerts: manager, AnonymousReads: true}).URL
	command := "alerts show " + id + " --url " + url
	expectOutput(t, command+" -o nftables", 0, "--unproved", "\n# table inet")
	expectOutput(t, command+" -o nftables --unproved", 0, "\ntable inet")
	expectOutput(t, command+" -o flowspec --unproved", 0, "\nflow {")
	expectOutput(t, command+" -o json --unproved", 1, "--unproved needs --format")
	for parameter, isActive := range map[string]bool{"": false, "&unproved=true": true} {
		var report alert.FiringReport
		testkit.RequireNoError(t, apitest.GetJSON(url+"/api/v1/alerts/firing?id="+id+parameter, &report))
		if strings.Contains(report.Nftables, "\ntable inet") != isActive || strings.Contains(report.Flowspec, "\nflow {") != isActive {
			t.Errorf("with %q the rules are\n%s%s, expected them to be active: %t", parameter, report.Nftables, report.Flowspec, isActive)
		}
	}
}
