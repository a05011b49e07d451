package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// startQueryServer points the commands at a new server, through the environment.
func startQueryServer(t *testing.T) (*apitest.Backend, string) {
	backend := apitest.NewBackend(t)
	url := apitest.Serve(t, server.Options{Backend: backend, ReadToken: "read"}).URL
	t.Setenv("SKETCHMON_CONFIG", testkit.WriteFile(t, "client.yaml", fmt.Sprintf("{urls: [%q], token: read}", url)))
	t.Setenv("SKETCHMON_URL", "")
	t.Setenv("SKETCHMON_TOKEN", "")
	return backend, url
}

func executeLine(ctx context.Context, output io.Writer, line string) error {
	root := newRootCommand()
	root.SetOut(output)
	root.SetErr(output)
	return executeCommand(ctx, root, strings.Split(line, " "))
}

// expectOutput runs a command, and looks for each of fragments in its output and error.
func expectOutput(t *testing.T, line string, expectedCode int, fragments ...string) {
	t.Helper()
	var output strings.Builder
	err := executeLine(t.Context(), &output, line)
	actualCode := selectExitCode(err)
	fmt.Fprint(&output, err)
	for _, fragment := range fragments {
		if actualCode != expectedCode || !strings.Contains(output.String(), fragment) {
			t.Errorf("%q exits with %d and prints:\n%s\nexpected %d and %q", line, actualCode, &output, expectedCode, fragment)
		}
	}
}

func TestQueryCommands(t *testing.T) {
	startQueryServer(t)
	expectOutput(t, "top", 0, "Complete: 3 of 3 edges", "\n192.0.2.0/24 ")
	expectOutput(t, "top -d customer -o csv", 0, "\nacme,", "\n'=1+")
	expectOutput(t, "top --customer acme --prefix-length 16 --epoch 2 --measure bytes", 0, "Epoch 2:", "customer acme", "BIT/S", "192.0.0.0/16")
	expectOutput(t, "count --dimension dst_port 443 --key 80 --expand regions", 0, "\n443 ", "\n80 ", "\n  ams ")
	expectOutput(t, "count -d customer acne --edge fra-1 --format json", 0, `"edge":"fra-1"`, `"unknown_key":true`)
	expectOutput(t, "series -d customer acme --start 20s -o csv", 0, "expected_count,direction,key,dimension,unit,total,below_resolution,edge_epoch_share,estimated_traffic_share,uncovered,load_unknown,unknown_key\n1970-01-01T00:00:40Z,")
	expectOutput(t, "series -d dst_port 443 80 -o csv", 0, ",ingress,443,dst_port,packets,75000,", ",ingress,80,dst_port,packets,75000,")
	expectOutput(t, "series --start 10s", 0, "All traffic", "7.50 k")
	expectOutput(t, "top --at 1970-01-01T00:00:25Z", 0, "Epoch 2:")
	expectOutput(t, "count none --at 20s", 0, "Epoch 3:")
	expectOutput(t, "changes -d customer acme", 0, "Baseline: ", "\nacme ", "unclear")
	expectOutput(t, "export -o csv", 0, "\nacme,", "\n'=1+", "\nnone,0,")
	expectOutput(t, "series ::ffff:192.0.2.9", 0, "src_prefix 192.0.2.0/24,")
	expectOutput(t, "status", 0, "Newest epoch: 5", "Watch:        customer acme")
	expectOutput(t, "status -o json", 0, `"leader":"simulation"`)
	expectOutput(t, "explain fra-1", 0, "in region fra", "Constraint:")
	expectOutput(t, "fleet list --region ams -o csv", 0, "id,edge,region,peak_packet_rate,directions\n", ",ams-1,ams,3000000,both\n<nil>")
	expectOutput(t, "fleet load", 0, "5.50 k", "2 of 2")
	expectOutput(t, "fleet load --region fra -o csv", 0, "5,fra-1,40000,40000000,")
	expectOutput(t, "contract show", 0, "relative_error: 0.05", "key: acme")
	expectOutput(t, "__complete explain fra", 0, "fra-1\nfra-2\n:")
	expectOutput(t, "__complete top --region ", 0, "ams\nfra\n:")
}

func TestExitCodesAndAdvice(t *testing.T) {
	backend, url := startQueryServer(t)
	expectOutput(t, "count", 1, "at least one key")
	expectOutput(t, "init "+t.TempDir()+" --shard a=h1 --shard b=h2 --shard c=h3", 0, "WARNING: a shard of one coordinator")
	expectOutput(t, "explain", 1, "Usage: sketchmon explain EDGE")
	expectOutput(t, "fleet add fra-9", 1, `"region" not set`, "Usage: sketchmon fleet add NAME")
	expectOutput(t, "count acme", 1, `key "acme" of src_prefix`, "--dimension")
	expectOutput(t, "fleet list --region lhr", 1, `region "lhr" has no enrolled edge`)
	expectOutput(t, "top -o xml", 1, "table, json, csv")
	expectOutput(t, "top -n many", 1, `limit "many"`)
	expectOutput(t, "fleet delete", 1, `unknown command "delete"`)
	expectOutput(t, "fleet remove fra-1", 1, "admin token", "--config")
	expectOutput(t, "top --token-file "+testkit.WriteFile(t, "token", "wrong\n"), 1, "not this cluster's read token")
	expectOutput(t, "top --config "+testkit.WriteFile(t, "client.yaml", "url: x"), 1, "client.yaml", "url")

	crashed := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer crashed.Close()
	t.Setenv("SKETCHMON_URL", crashed.URL)
	expectOutput(t, "top", exitUnavailable, crashed.URL, "--url")
	expectOutput(t, "top --url "+crashed.URL+","+url, 0, "Complete")
	t.Setenv("SKETCHMON_URL", url)

	backend.SetCondition(apitest.Condition{NewestEpoch: 5, PartialEpochs: []traffic.Epoch{5}})
	expectOutput(t, "top", exitPartial, "PARTIAL: 2 of 3 edges", "ams-1", "192.0.2.0/24")
	expectOutput(t, "count none -o json", exitPartial, `"partial":true`)
	expectOutput(t, "series none", exitPartial, "PARTIAL: 2 of 3 summaries")
	expectOutput(t, "top --min-coverage 0.6", 0, "PARTIAL: 2 of 3 edges")
	expectOutput(t, "top --min-coverage 70%", exitPartial, "covers 66.66%, which is less than --min-coverage 0.7")
	expectOutput(t, "top --min-coverage 99", 1, "from 0 to 1")
	expectOutput(t, "series none --start 1m --min-coverage 0.94", 0, "PARTIAL")
	expectOutput(t, "series none --start 1m --min-coverage 0.95", exitPartial, "covers 94.44%")
	expectOutput(t, "series none --start 1m --end 1970-01-01T00:02:00Z", exitPartial, "Not covered: 1970-01-01 00:01:00 to 1970-01-01 00:02:00 UTC (not ended yet)")
	expectOutput(t, "fleet load", exitPartial, "0 of 1  PARTIAL")
	backend.SetCondition(apitest.Condition{NewestEpoch: 3, Uncovered: query.Periods{}.Append(time.Unix(0, 0), time.Unix(30, 0), query.PeriodNotEnrolled)})
	expectOutput(t, "top", 0, "only a part of the requested time", "00:00:30 UTC (no edge was enrolled)")
	expectOutput(t, "top --min-coverage 1", 0, "no edge was enrolled")
	expectOutput(t, "count 10.0.0.0/24", 0, "cannot be told from noise")
	backend.SetCondition(apitest.Condition{NewestEpoch: 3, Uncovered: query.Periods{}.Append(time.Unix(0, 0), time.Unix(30, 0), query.PeriodExpired)})
	expectOutput(t, "top --min-coverage 0.5", exitPartial, "covers 25%")
	backend.SetCondition(apitest.Condition{Err: query.ErrNoQuorum})
	expectOutput(t, "top", exitUnavailable, "no quorum", "sketchmon status")
}

func TestWatchPrintsEachEpochAndOutlastsAnOutage(t *testing.T) {
	backend, _ := startQueryServer(t)
	backend.SetCondition(apitest.Condition{NewestEpoch: 1})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(executeLine(ctx, writer, "top --watch -o json")) }()
	lines := bufio.NewScanner(reader)
	expectEpoch := func(expected traffic.Epoch) {
		var answer query.Answer
		if lines.Scan(); json.Unmarshal(lines.Bytes(), &answer) != nil || answer.Epoch != expected {
			t.Fatalf("line = %q (%v), expected epoch %d", lines.Text(), lines.Err(), expected)
		}
	}
	expectEpoch(1)
	backend.SetCondition(apitest.Condition{Err: query.ErrNoQuorum})
	if lines.Scan(); !strings.Contains(lines.Text(), "retrying") {
		t.Fatalf("line = %q, expected a report of the outage", lines.Text())
	}
	backend.SetCondition(apitest.Condition{NewestEpoch: 2})
	expectEpoch(2)
	if cancel(); lines.Scan() || lines.Err() != nil {
		t.Errorf("after the interrupt, line = %q and error = %v", lines.Text(), lines.Err())
	}
}

func TestSharesNeedATotalOfTheSameEdges(t *testing.T) {
	backend, _ := startQueryServer(t)
	expectOutput(t, "top --customer acme", 0, " 86% ")
	backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditAnswer: func(answer *query.Answer) {
		if answer.Dimension.Dimension == traffic.Customer {
			answer.Coverage.CoveredIDs = "1-2"
		}
	}})
	expectOutput(t, "top --customer acme", 0, " -  ")
}

func TestFlagsApplyOrAreRefused(t *testing.T) {
	startQueryServer(t)
	expectOutput(t, "top -d protocol --prefix-length 24", 1, "needs dimension src_prefix")
	expectOutput(t, "top --expand edges", 0, "Covered: ams-1, fra-1, fra-2")
	expectOutput(t, "top --expand edges -o csv", 1, "needs --format")
	expectOutput(t, "changes -d dst_port 80 443 -n 1", 1, "limit is 1")
	expectOutput(t, "changes -d dst_port"+strings.Repeat(" 80", 21), 0, "\n80 ")
	expectOutput(t, "analyze capture.pcap --key none --limit 5", 1, "[key limit]")
	expectOutput(t, "edge --local-prefixes 10.0.0.0/8", 1, "needs --pcap")
}

func TestExpiredTimeIsNotBlamedOnEdges(t *testing.T) {
	backend, _ := startQueryServer(t)
	backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditAnswer: func(answer *query.Answer) {
		answer.Partial, answer.Uncovered = true, query.Periods{{Start: traffic.Epoch(0).Start(), End: answer.Start, Reason: query.PeriodExpired}}
	}})
	expectOutput(t, "top -d protocol", 3, "PARTIAL: a part of the requested time has expired", "its coverage states what is not counted")
}
