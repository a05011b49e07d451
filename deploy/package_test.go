// Package deploy_test runs the Debian maintainer scripts on a temporary root directory.
package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

const dropInPath = "etc/systemd/system/sketchmon-edge.service.d/00-previous-user.conf"

func readText(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	testkit.RequireNoError(t, err)
	return string(data)
}

// runScript writes files under a new root, and runs a maintainer script there. The commands
// that need privileges only print their arguments, and no user exists.
func runScript(t *testing.T, files map[string]string, arguments ...string) (root, output string) {
	root = t.TempDir()
	files["bin/adduser"] = "#!/bin/sh\necho \"$@\""
	files["bin/chown"] = "#!/bin/sh"
	files["bin/getent"] = "#!/bin/sh\nexit 2"
	for path, content := range files {
		testkit.RequireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		testkit.RequireNoError(t, os.WriteFile(filepath.Join(root, path), []byte(content), 0o755))
	}
	command := exec.CommandContext(t.Context(), "sh", arguments...)
	command.Env = []string{"DPKG_ROOT=" + root, "PATH=" + root + "/bin:" + os.Getenv("PATH")}
	printed, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v failed with %v: %s", arguments, err, printed)
	}
	return root, string(printed)
}

func hasFile(root, path string) bool {
	_, err := os.Stat(filepath.Join(root, path))
	return err == nil
}

func TestEachUnitHasItsOwnUser(t *testing.T) {
	root, output := runScript(t, map[string]string{"var/lib/sketchmon/shard.backup": ""}, "debian/postinst", "configure")
	users := map[string]bool{}
	for _, unit := range []string{"edge", "coordinator"} {
		user := regexp.MustCompile(`(?m)^User=(.+)$`).FindStringSubmatch(readText(t, "systemd/sketchmon-"+unit+".service"))[1]
		if users[user] || !strings.Contains(output, " "+user+"\n") {
			t.Errorf("user %s of the %s is shared, or is not among those added: %s", user, unit, output)
		}
		users[user] = true
	}
	for path, expectedMode := range map[string]os.FileMode{"var/lib/sketchmon": 0o771, "var/lib/sketchmon/shard.backup": 0o700} {
		info, err := os.Stat(filepath.Join(root, path))
		testkit.RequireNoError(t, err)
		if info.Mode().Perm() != expectedMode {
			t.Errorf("%s has mode %s, expected %s", path, info.Mode(), expectedMode)
		}
	}
}

func TestTemplateRunsTheSameServiceAsTheFirstCoordinator(t *testing.T) {
	readService := func(unit string) string {
		return regexp.MustCompile(`(?s)\[Service\].*\[Install\]`).FindString(readText(t, "systemd/"+unit))
	}
	expected := strings.ReplaceAll(readService("sketchmon-coordinator.service"), "coordinator.yaml", "coordinator-%i.yaml")
	if actual := readService("sketchmon-coordinator@.service"); actual != expected || actual == "" {
		t.Errorf("the template has:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestUpgradeKeepsTheUserOfAnEdgeWithCustomPaths(t *testing.T) {
	packaged := readText(t, "debian/edge.yaml")
	for config, isCustom := range map[string]bool{
		packaged: false,
		strings.Replace(packaged, "/var/lib/sketchmon/edge", "/srv/edge", 1): true,
		packaged + "  key_file: /etc/sketchmon/metrics.key\n":                true,
	} {
		root, _ := runScript(t, map[string]string{"etc/sketchmon/edge.yaml": config}, "debian/postinst", "configure", "0.1")
		if hasFile(root, dropInPath) != isCustom {
			t.Errorf("the drop-in exists: %t, expected %t, for:\n%s", !isCustom, isCustom, config)
		}
	}
}

// Each further shard of a machine takes the next three ports from 7700.
func TestPackagedEdgeUsesNoPortOfACoordinator(t *testing.T) {
	port := regexp.MustCompile(`(?m)^  listen: .*:(\d+)$`).FindStringSubmatch(readText(t, "debian/edge.yaml"))[1]
	if number, err := strconv.Atoi(port); err != nil || number >= 7700 {
		t.Errorf("metrics.listen has port %s, expected one below 7700", port)
	}
}

func TestOnlyPurgeDeletesCredentials(t *testing.T) {
	const dataPath = "var/lib/sketchmon/coordinator/data/LOCK"
	secretPaths := []string{
		"etc/sketchmon/credential.yaml", "etc/sketchmon/join-token.yaml", "etc/sketchmon/client.yaml", "var/lib/sketchmon/edge/credential.yaml",
		"var/lib/sketchmon/coordinator/coordinator.key", "var/lib/sketchmon/coordinator/admin.token",
		"var/lib/sketchmon/edge/previous-cluster/credential.yaml", "var/lib/sketchmon/edge/previous-cluster/retired-1.yaml",
		regexp.MustCompile(`LoadCredential=[^:]+:/(\S+)`).FindStringSubmatch(readText(t, "systemd/sketchmon-relay.service"))[1],
	}
	for _, name := range []string{"authority.key", "admin.token", "client.yaml", "client-read.yaml", "local/coordinator.key", "local/read.token", "../edge/credentials/host.yaml"} {
		secretPaths = append(secretPaths, filepath.Join("var/lib/sketchmon/up/cluster", name))
	}
	for _, action := range []string{"remove", "upgrade", "purge"} {
		files := map[string]string{dataPath: ""}
		for _, path := range secretPaths {
			files[path] = "secret"
		}
		root, _ := runScript(t, files, "debian/postrm", action)
		for _, path := range append(secretPaths, dataPath) {
			if expected := action != "purge" || path == dataPath; hasFile(root, path) != expected {
				t.Errorf("after %s, %s exists: %t, expected %t", action, path, !expected, expected)
			}
		}
	}
}

// readStopScript returns the shell script of the unit's first ExecStop, with $DPKG_ROOT/leave as the leave file.
func readStopScript(t *testing.T, unit string) string {
	text := strings.ReplaceAll(readText(t, "systemd/"+unit), "\\\n", " ")
	script := regexp.MustCompile(`(?m)^ExecStop=\+/bin/sh -c '(.+)'$`).FindStringSubmatch(text)[1]
	return strings.NewReplacer("$$", "$", "/run/sketchmon-host-stopping", "$DPKG_ROOT/leave").Replace(script)
}

func TestOnlyShutdownCreatesLeaveFile(t *testing.T) {
	for _, unit := range []string{"sketchmon-edge.service", "sketchmon-edge-leave.service"} {
		for _, state := range []string{"running", "degraded", "starting", "stopping", ""} {
			root, _ := runScript(t, map[string]string{"bin/systemctl": "#!/bin/sh\n[ $1 = show ] || echo " + state + "\nexit 1"}, "-c", readStopScript(t, unit))
			if expected := state == "stopping"; hasFile(root, "leave") != expected {
				t.Errorf("in state %q, %s creates the leave file: %t, expected %t", state, unit, !expected, expected)
			}
		}
	}
}

func TestStoppedEdgeLeavesAfterTheServicesThatCarryTraffic(t *testing.T) {
	const systemctl = `#!/bin/sh
case "$*" in
is-system-running) echo stopping ;;
show*) echo shutdown.target UNIT ;;
"is-active UNIT")
  for state in active deactivating inactive; do mkdir "$DPKG_ROOT/$state" 2>/dev/null && break; done
  echo $state ;;
*) echo inactive ;;
esac`
	for _, unit := range []string{"nginx.service", "serving.target"} {
		files := map[string]string{"bin/systemctl": strings.ReplaceAll(systemctl, "UNIT", unit)}
		root, _ := runScript(t, files, "-c", readStopScript(t, "sketchmon-edge-leave.service"))
		if !hasFile(root, "inactive") || !hasFile(root, "leave") {
			t.Errorf("%s had stopped: %t, and the leave file exists: %t, expected both", unit, hasFile(root, "inactive"), hasFile(root, "leave"))
		}
	}
}

func TestLeaveHasTheDirectoriesOfTheEdge(t *testing.T) {
	for _, pattern := range []string{`Environment=STATE_DIRECTORY=\S+`, `--runtime-directory \S+`} {
		setting := regexp.MustCompile(pattern).FindString(readText(t, "systemd/sketchmon-edge.service"))
		if setting == "" || !strings.Contains(readText(t, "systemd/sketchmon-edge-leave.service"), setting) {
			t.Errorf("the leave unit lacks the edge's setting %q", setting)
		}
	}
}

// systemd fails a start if it cannot create such a directory, or if a command without "-" fails.
func TestUnwritableDiskDoesNotPreventTheStartOfAnEdge(t *testing.T) {
	writesToDisk := regexp.MustCompile(`^((State|Cache|Logs|Configuration)Directory=|PrivateDevices=|RequiresMountsFor=|Exec(Condition|StartPre)=[^-].*(/etc/|/var/|STATE_DIRECTORY)|(ReadWrite|Bind.*)Paths=[^-])`)
	for line := range strings.Lines(readText(t, "systemd/sketchmon-edge.service")) {
		if writesToDisk.MatchString(line) {
			t.Errorf("this line fails on a full or read-only disk: %s", line)
		}
	}
}
