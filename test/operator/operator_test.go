// Package operator_test drives a real cluster with the command line, Alertmanager and Prometheus.
package operator_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// trace has 1,000 packets/s to port 443 throughout, and 10,000 packets/s to port 53 in the first two epochs.
const trace = `start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes
0,600000,fra-1,fra,192.0.2.1,acme,443,600000,1000
0,20000,ams-1,ams,198.51.100.1,acme,53,200000,100
`

type fixture struct {
	*cluster.Cluster
	executable string
}

func buildExecutable(t *testing.T) string {
	testkit.SkipUnlessSlowTier(t, "takes several real epochs")
	executable := filepath.Join(t.TempDir(), "sketchmon")
	testkit.RequireNoError(t, testkit.BuildExecutable(executable))
	return executable
}

func startCluster(t *testing.T) fixture { return startTraceCluster(t, trace) }

func startTraceCluster(t *testing.T, traceCSV string) fixture {
	executable := buildExecutable(t)
	started, err := cluster.Start(t.Context(), cluster.Options{
		Executable: executable, Sketch: traffic.SketchKeyed,
		Workload: workload.Spec{TracePath: testkit.WriteFile(t, "trace.csv", traceCSV), HasEgress: true},
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { testkit.RequireNoError(t, started.Stop()) })
	return fixture{started, executable}
}

// checkOutput runs a command as the administrator, and looks for fragment in its output.
func (c fixture) checkOutput(expectedCode int, fragment string, arguments ...string) error {
	command := exec.Command(c.executable, arguments...)
	command.Env = []string{"SKETCHMON_CONFIG=" + c.AdminConfigFile}
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), fragment) {
		return fmt.Errorf("sketchmon %v: %v:\n%s\nexpected exit code %d and %q", arguments, command.ProcessState, output, expectedCode, fragment)
	}
	return nil
}

func (c fixture) expectOutput(t *testing.T, expectedCode int, fragment string, arguments ...string) {
	t.Helper()
	testkit.RequireNoError(t, c.checkOutput(expectedCode, fragment, arguments...))
}

func TestAdminCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	directory := t.TempDir()
	testkit.RequireNoError(t, c.WaitForFirstAnswer(t.Context()))

	contractPath := testkit.WriteFile(t, "contract.yaml", "fleet: {relative_error: 0.03}\nwatches: [{dimension: dst_port, key: 443, relative_error: 0.02}]")
	c.expectOutput(t, 0, "Watch:        dst_port 443", "contract", "set", contractPath, "--dry-run")
	c.expectOutput(t, 0, "watches: []", "contract", "show")
	c.expectOutput(t, 0, "applies from epoch", "contract", "set", contractPath)
	c.expectOutput(t, 0, "relative_error: 0.03\n  min_share: 0.0001", "contract", "show")
	c.expectOutput(t, 1, "relative_eror", "contract", "set", testkit.WriteFile(t, "typo.yaml", "fleet: {relative_eror: 0.03}"))

	c.expectOutput(t, 1, "line 3", "customers", "set", testkit.WriteFile(t, "conflict.csv", "prefix,customer\n10.0.0.0/8,a\n10.0.0.0/8,b\n"))
	customersPath := testkit.WriteFile(t, "customers.csv", "prefix;customer\n10.0.0.0/8;a\n10.1.0.0/16;b\n")
	c.expectOutput(t, 1, `drops customer "acme"`, "customers", "set", customersPath)
	c.expectOutput(t, 0, "Prefixes: 2", "customers", "set", customersPath, "--confirm")

	fleetPath := testkit.WriteFile(t, "fleet.csv", "edge,region,peak_packet_rate\nlhr-1,lhr,5000\nlhr-2,lhr,\n")
	for _, expected := range []string{"Enrolled 2 edges", "Already enrolled: 2 edges"} {
		c.expectOutput(t, 0, expected, "fleet", "import", fleetPath, "--output-directory", directory)
	}
	saved, err := credential.Load(client.CredentialPath(directory, "lhr-1"))
	testkit.RequireNoError(t, err)
	c.expectOutput(t, 0, fmt.Sprintf("\n%d,lhr-1,lhr,5000,both\n", saved.EdgeID), "fleet", "list", "--format", "csv")
	c.expectOutput(t, 1, "lhr-1", "fleet", "add", "lhr-1", "--region", "lhr", "--output-directory", t.TempDir())
	c.expectOutput(t, 1, "peak_packet_rate of 5000", "fleet", "add", "lhr-1", "--region", "lhr", "--output-directory", directory)
	c.expectOutput(t, 1, "lhr-9", "fleet", "remove", "lhr-9")
	c.expectOutput(t, 0, "Removed", "fleet", "remove", "lhr-1", "lhr-2")
	c.expectOutput(t, 0, "Enrolled edges: 2\n", "fleet", "list")
	c.expectOutput(t, 1, "revoked", "fleet", "import", fleetPath, "--output-directory", directory)

	for _, coordinator := range c.Coordinators {
		caller := apitest.NewCaller(t, coordinator.APIURL, "")
		for _, target := range []string{
			"/status", "/fleet?region=fra", "/edges", "/contract", "/alerts", "/explain?edge=fra-1", "/top?dimension=customer&start=1m",
			"/count?dimension=dst_port&key=53&measure=bytes&expand=regions&expand=edges", "/series?dimension=dst_port&key=53",
		} {
			if status, body := caller.Call(t, http.MethodGet, api.BasePath+target, ""); status != http.StatusOK {
				t.Errorf("GET %s from %s = %d %s", target, coordinator.Name, status, body)
			}
		}
	}
}

// startReceiver returns the URL of a webhook, and a function that describes the notifications that it was sent.
func startReceiver(t *testing.T) (string, func() []string) {
	var mutex sync.Mutex
	var statuses []string
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var notification struct {
			Status string
			Alerts []struct {
				StartsAt    time.Time
				Annotations struct {
					Partial, Evidence string
					Since             time.Time
				}
			}
		}
		if err := json.NewDecoder(r.Body).Decode(&notification); err != nil {
			t.Error(err)
		}
		status := notification.Status
		for _, sent := range notification.Alerts {
			status += fmt.Sprintf(" since epoch %d", traffic.EpochAt(sent.Annotations.Since))
			// Only while its evidence is pending does an alert start with its first delivery.
			if isPending := notification.Status == "firing" && sent.Annotations.Evidence == ""; !isPending && !sent.StartsAt.Equal(sent.Annotations.Since) {
				status += fmt.Sprintf(" with startsAt %s", sent.StartsAt)
			}
			if notification.Status == "resolved" {
				status += ", partial " + sent.Annotations.Partial
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		statuses = append(statuses, status)
	}))
	t.Cleanup(server.Close)
	return server.URL, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(statuses)
	}
}

// startAlert returns once the webhook has been told of the flood. waitForStatuses takes the notifications after that one.
func startAlert(t *testing.T) (c fixture, alertmanagerURL string, waitForStatuses func(later ...string)) {
	receiverURL, listStatuses := startReceiver(t)
	alertmanagerURL = apitest.StartAlertmanager(t, fmt.Sprintf(`
route: {receiver: webhook, group_wait: 0s, group_interval: 1s}
receivers: [{name: webhook, webhook_configs: [{url: %q}]}]`, receiverURL))
	c = startCluster(t)
	c.expectOutput(t, 0, "Flood", "alerts", "set", testkit.WriteFile(t, "alerts.yaml", fmt.Sprintf(`
alertmanagers: [%q]
rules: [{name: Flood, dimension: dst_port, above: 5e3, unit: packets/s}]`, alertmanagerURL)))
	waitForStatuses = func(later ...string) {
		t.Helper()
		expected := append([]string{fmt.Sprintf("firing since epoch %d", c.FirstEpoch)}, later...)
		testkit.WaitUntil(t, func() error {
			if actual := listStatuses(); !slices.Equal(actual, expected) {
				return fmt.Errorf("notifications = %v, expected %v", actual, expected)
			}
			return nil
		})
	}
	waitForStatuses()
	c.expectOutput(t, 0, "Flood,53,", "alerts", "list", "--format", "csv")
	return c, alertmanagerURL, waitForStatuses
}

func (c fixture) killLeader(t *testing.T) {
	status, err := c.Client.Status(t.Context())
	testkit.RequireNoError(t, err)
	leaderIndex := slices.IndexFunc(c.Coordinators, func(coordinator cluster.Coordinator) bool { return coordinator.Name == status.Leader })
	testkit.RequireNoError(t, syscall.Kill(c.Coordinators[leaderIndex].PID, syscall.SIGKILL))
}

// The edges and the leader are killed during the flood. The next leader keeps the same alert
// firing, because no answer covers the edge that carried it, until that edge is removed.
func TestAlertOutlastsFailoverAndItsMissingCarrier(t *testing.T) {
	t.Parallel()
	c, alertmanagerURL, waitForStatuses := startAlert(t)
	for _, pid := range c.EdgePIDs {
		testkit.RequireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	c.killLeader(t)
	testkit.WaitUntil(t, func() error {
		var active []struct {
			Annotations map[string]string
			StartsAt    time.Time
		}
		testkit.RequireNoError(t, apitest.GetJSON(alertmanagerURL+"/api/v2/alerts", &active))
		// Only while its evidence is pending does an alert start with its first delivery.
		if len(active) != 1 || active[0].Annotations["since"] != c.FirstEpoch.Start().UTC().Format(time.RFC3339) ||
			active[0].Annotations["evidence"] != "" && !active[0].StartsAt.Equal(c.FirstEpoch.Start()) {
			state, err := c.Client.Alerts(t.Context())
			t.Fatalf("Alertmanager has %+v, expected the one alert since %s; the cluster has %+v (%v)", active, c.FirstEpoch.Start(), state, err)
		}
		if annotations := active[0].Annotations; annotations["estimate"] != "NaN" || annotations["partial"] != "true" {
			return fmt.Errorf("annotations = %v, expected a partial epoch with an unknown rate", annotations)
		}
		return nil
	})
	waitForStatuses()
	c.expectOutput(t, 0, "Removed", "fleet", "remove", "ams-1")
	waitForStatuses(fmt.Sprintf("resolved since epoch %d, partial true", c.FirstEpoch))
}

// The flood ends after the leader is killed, while an edge that carried none of it is missing.
// The operator is paged once, and the same alert clears with a note that the answer was partial.
func TestAlertOutlastsFailoverAndPartialData(t *testing.T) {
	t.Parallel()
	c, _, waitForStatuses := startAlert(t)
	c.expectOutput(t, 0, "Enrolled", "fleet", "add", "absent", "--region", "ams", "--output-directory", t.TempDir())
	c.killLeader(t)

	waitForStatuses(fmt.Sprintf("resolved since epoch %d, partial true", c.FirstEpoch))
	state, err := c.Client.Alerts(t.Context())
	testkit.RequireNoError(t, err)
	if alerts := state.Alerts; len(alerts) != 1 || !alerts[0].Since.Equal(c.FirstEpoch.Start()) || !alerts[0].Partial || alerts[0].Estimate != 0 {
		t.Errorf("the alerts are %+v, expected one since %s, cleared by a partial epoch after the flood", alerts, c.FirstEpoch.Start())
	}
	testkit.WaitUntil(t, func() error {
		state, err := c.Client.Alerts(t.Context())
		if err != nil {
			return err
		}
		if evidence := strings.Join(state.Alerts[0].FormatEvidence(), "\n"); !strings.Contains(evidence, "ams-1 at ") {
			return fmt.Errorf("the evidence is %q, expected it to name ams-1", evidence)
		}
		return nil
	})
	c.expectOutput(t, 3, "1 missing (no_summary): absent", "top")
}
