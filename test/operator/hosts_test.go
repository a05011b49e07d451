package operator_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A service manager lets a host's traffic begin when the start of its edge fails.
func TestHostWhoseEdgeCannotStartIsMissing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	testkit.RequireNoError(t, c.WaitForFirstAnswer(t.Context()))
	tokenPath := filepath.Join(t.TempDir(), "token.yaml")
	c.expectOutput(t, 0, "Created", "fleet", "token", "create", "fra", "--region", "fra", "--count", "1", "--expires-in", "1h", "--output-file", tokenPath)
	leavePath := filepath.Join(t.TempDir(), "leave")
	listArguments := func(name, directory, leavePath string) []string {
		return []string{
			"edge", "--join-token", tokenPath, "--join-name", name, "--data-directory", directory,
			"--interface", "absent0", "--no-earlier-traffic", "--leave-file", leavePath,
		}
	}
	directory := t.TempDir()
	c.expectOutput(t, 1, "absent0", listArguments("late", directory, leavePath)...)
	c.expectOutput(t, 1, "its limit of 1 edges", listArguments("surplus", t.TempDir(), leavePath)...)
	testkit.WaitUntil(t, func() error { return c.checkOutput(0, `Refused host: "surplus (refused `, "status") })
	testkit.WaitUntil(t, func() error {
		answer, err := c.Client.Query(t.Context(), query.Request{Dimension: traffic.DstPort})
		if err == nil && (len(answer.Coverage.Missing) != 2 || !slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return gap.Edge == "late" })) {
			err = fmt.Errorf("the answer misses %v, expected both hosts", answer.Coverage.Missing)
		}
		return err
	})

	c.expectOutput(t, 0, "not leaving", append(listArguments("late", directory, leavePath), "--leave")...)
	c.expectOutput(t, 0, "left", append(listArguments("late", directory, testkit.WriteFile(t, "leave", "")), "--leave")...)
	c.expectOutput(t, 0, "Updated", "fleet", "update", "late", "--since", "1m")
	c.expectOutput(t, 1, "excludes a summary", "fleet", "remove", "fra-1", "--as-of", "1h")
	c.expectOutput(t, 0, "Removed", "fleet", "remove", "late", "surplus", "--as-of", "1h")
	testkit.WaitUntil(t, func() error { return c.checkOutput(0, "complete: 2 of 2 edges", "status") })
}

func TestHostWhoseConfigurationIsRefusedIsMissingUntilItLeaves(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	testkit.RequireNoError(t, c.WaitForFirstAnswer(t.Context()))
	tokenPath := filepath.Join(t.TempDir(), "token.yaml")
	c.expectOutput(t, 0, "Created", "fleet", "token", "create", "fra", "--region", "fra", "--count", "9", "--expires-in", "1h", "--output-file", tokenPath)
	for name, fault := range map[string]struct{ line, message string }{
		"empty-value":     {"balancers:", "has no value"},
		"unknown-key":     {"spool_size: 1", "unknown key"},
		"repeated-key":    {"data_directory: data", "already defined"},
		"small-spool":     {"spool_bytes: 1", "less than the largest summary"},
		"lost-credential": {"credential_file: absent.yaml", "set one of credential_file"},
	} {
		const template = "%s\ndata_directory: data\ncapture: {interface: absent0}\njoin: {token_file: %q, name: %s, leave_file: leave}\n"
		configPath := testkit.WriteFile(t, "edge.yaml", fmt.Sprintf(template, fault.line, tokenPath, name))
		c.expectOutput(t, 1, fault.message, "edge", "--config", configPath)
		testkit.WaitUntil(t, func() error { return c.checkOutput(0, name, "fleet", "list") })
		c.expectOutput(t, 1, "left", "edge", "--config", configPath, "--leave", "--leave-file", testkit.WriteFile(t, "leave", ""))
	}
}
