// Package containers_test builds the image, and runs the containers of the Helm chart and of
// the Compose file with runc, in private network namespaces.
package containers_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// executableVariable passes the path of the static sketchmon binary into the namespace.
const executableVariable = "SKETCHMON_TEST_EXECUTABLE"

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() || os.Getenv(executableVariable) != "" {
		os.Exit(m.Run())
	}
	directory, err := os.MkdirTemp("", "sketchmon-containers-")
	if err != nil {
		log.Fatal(err)
	}
	executable, exitCode := filepath.Join(directory, "sketchmon"), 1
	if err := testkit.BuildExecutable(executable, "CGO_ENABLED=0"); err != nil {
		log.Print(err)
	} else {
		os.Setenv(executableVariable, executable)
		exitCode = inputtest.RunInNamespace(m)
	}
	os.RemoveAll(directory)
	os.Exit(exitCode)
}

func runCommand(t *testing.T, command *exec.Cmd) []byte {
	t.Helper()
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v: %s", command, err, &errorOutput)
	}
	return output
}

func runProgram(t *testing.T, name string, arguments ...string) []byte {
	t.Helper()
	return runCommand(t, exec.CommandContext(t.Context(), testkit.FindProgram(t, name), arguments...))
}

// image is the unpacked result of deploy/build-image.
type image struct {
	t         *testing.T
	directory string
}

func buildImage(t *testing.T) image {
	testkit.SkipUnlessSlowTier(t, "takes several epochs")
	inputtest.RequireNamespace(t)
	testkit.FindProgram(t, "umoci")
	if controllers, _ := os.ReadDir("/sys/fs/cgroup"); len(controllers) == 0 {
		testkit.SkipUnlessRequired(t, "runc requires /sys/fs/cgroup")
	}
	directory := t.TempDir()
	archive := filepath.Join(directory, "image.tar")
	runProgram(t, "../../deploy/build-image", os.Getenv(executableVariable), "amd64", archive)
	runProgram(t, "tar", "--extract", "--file", archive, "--one-top-level="+filepath.Join(directory, "layout"))
	runProgram(t, "umoci", "unpack", "--image", filepath.Join(directory, "layout:sketchmon"), filepath.Join(directory, "bundle"))
	return image{t, directory}
}

// container is what a manifest states about one. Every container has a read-only root and gains no privilege.
type container struct {
	name      string
	arguments []string
	// userID is nil for the image's user.
	userID       *int
	capabilities []string
	// mounts maps a path in the container to one outside.
	mounts map[string]string
	// networkPath is that of its network namespace, or empty for the test's.
	networkPath string
}

func (i image) newRunc(arguments ...string) *exec.Cmd {
	return exec.Command(testkit.FindProgram(i.t, "runc"), append([]string{"--root", filepath.Join(i.directory, "state")}, arguments...)...)
}

func (i image) formatID(name string) string {
	return fmt.Sprint("sketchmon-test-", os.Getpid(), "-", name)
}

// start runs c until the test ends or the result is called.
func (i image) start(c container) (stop func()) {
	t := i.t
	var spec struct {
		Version  string           `json:"ociVersion"`
		Process  map[string]any   `json:"process"`
		Root     map[string]any   `json:"root"`
		Hostname string           `json:"hostname"`
		Mounts   []map[string]any `json:"mounts"`
		Linux    map[string]any   `json:"linux"`
	}
	data, err := os.ReadFile(filepath.Join(i.directory, "bundle", "config.json"))
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, json.Unmarshal(data, &spec))
	spec.Hostname, spec.Root = c.name, map[string]any{"path": filepath.Join(i.directory, "bundle", "rootfs"), "readonly": true}
	spec.Process["terminal"], spec.Process["rlimits"] = false, nil
	for _, argument := range c.arguments {
		spec.Process["args"] = append(spec.Process["args"].([]any), argument)
	}
	if c.userID != nil {
		spec.Process["user"] = map[string]int{"uid": *c.userID, "gid": *c.userID}
	}
	var capabilities []string
	for _, name := range c.capabilities {
		capabilities = append(capabilities, "CAP_"+name)
	}
	spec.Process["capabilities"] = map[string][]string{"bounding": capabilities, "effective": capabilities, "permitted": capabilities}
	for destination, source := range c.mounts {
		spec.Mounts = append(spec.Mounts, map[string]any{"destination": destination, "source": source, "type": "bind", "options": []string{"rbind"}})
	}
	namespaces := []map[string]string{{"type": "pid"}, {"type": "ipc"}, {"type": "uts"}, {"type": "mount"}}
	if spec.Linux["namespaces"] = namespaces; c.networkPath != "" {
		spec.Linux["namespaces"] = append(namespaces, map[string]string{"type": "network", "path": c.networkPath})
	}
	data, err = json.Marshal(spec)
	testkit.RequireNoError(t, err)
	command := i.newRunc("run", "--bundle", filepath.Dir(testkit.WriteFile(t, "config.json", data)), i.formatID(c.name))
	command.Stdout, command.Stderr = t.Output(), t.Output()
	testkit.RequireNoError(t, command.Start())
	isStopped := false
	stop = func() {
		if !isStopped {
			isStopped = true
			_ = i.newRunc("kill", i.formatID(c.name), "TERM").Run() // The container may have ended.
			if err := command.Wait(); err != nil {
				t.Errorf("container %s has ended with %v", c.name, err)
			}
		}
	}
	t.Cleanup(stop)
	testkit.WaitUntil(t, func() error {
		if state, _ := i.newRunc("state", i.formatID(c.name)).Output(); !strings.Contains(string(state), `"running"`) {
			return fmt.Errorf("container %s has the state %s", c.name, state)
		}
		return nil
	})
	return stop
}

// newExec returns the command for "kubectl exec NAME -- sketchmon ARGUMENTS".
func (i image) newExec(name string, arguments ...string) *exec.Cmd {
	return i.newRunc(append([]string{"exec", i.formatID(name), "sketchmon"}, arguments...)...)
}
