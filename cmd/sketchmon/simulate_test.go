package main

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func runSimulate(t *testing.T, arguments ...string) (reportPath string, err error) {
	t.Helper()
	reportPath = filepath.Join(t.TempDir(), "report.json")
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetArgs(append([]string{"simulate", "--report", reportPath}, arguments...))
	return reportPath, root.ExecuteContext(t.Context())
}

func TestSimulateAppliesContractAndWritesReport(t *testing.T) {
	contractPath := filepath.Join(t.TempDir(), "contract.yaml")
	if err := os.WriteFile(contractPath, []byte("edge:\n  relative_error: 0.02\nbudgets:\n  edge_sample_rate: 3e6\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	var sampledPackets []float64
	for _, extraArguments := range [][]string{nil, {"--config", contractPath}} {
		path, err := runSimulate(t, append(extraArguments, "--scenario", "no-hot-edges", "--edges", "4", "--epochs", "2", "--policy", "uniform")...)
		if err != nil {
			t.Fatal(err)
		}
		var report struct {
			Policy, Sketch   string
			Epochs           []map[string]any
			IntervalCoverage float64 `json:"interval_coverage"`
		}
		encoded, _ := os.ReadFile(path)
		if err := json.Unmarshal(encoded, &report); err != nil || report.Policy != "uniform" || report.Sketch == "" || len(report.Epochs) != 2 || report.IntervalCoverage < 0.95 {
			t.Fatalf("error %v and report %+v, expected 2 valid epochs of uniform", err, report)
		}
		for _, name := range []string{"epoch", "packets", "sampled_packets", "max_edge_sampled_packets", "dropped_samples", "summary_bytes"} {
			if _, isNumber := report.Epochs[1][name].(float64); !isNumber {
				t.Fatalf("the report's epochs lack the number %s", name)
			}
		}
		sampledPackets = append(sampledPackets, report.Epochs[1]["sampled_packets"].(float64))
	}
	if sampledPackets[1] < 2*sampledPackets[0] {
		t.Errorf("%v packets sampled, expected at least twice as many under the tighter contract", sampledPackets)
	}
}

func TestSimulateRefusesBadArgumentsAndLeavesNoFile(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--seed 1":                                "[scenario trace]",
		"--scenario calm":                         `scenario "calm" is not one of steady`,
		"--scenario steady --edges 400001":        "outside [1, 400000]",
		"--scenario steady --epochs 0":            "--epochs is 0",
		"--scenario steady --policy best":         `"best"`,
		"--scenario steady --unreachable-until 3": "needs an earlier --unreachable-from",
		"--trace absent.csv":                      "absent.csv",
	} {
		path, err := runSimulate(t, strings.Fields(arguments)...)
		if files, _ := os.ReadDir(filepath.Dir(path)); err == nil || !strings.Contains(err.Error(), expected) || len(files) > 0 {
			t.Errorf("%s: error %v and files %v, expected %q and no file", arguments, err, files, expected)
		}
	}
}
