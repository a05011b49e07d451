package containers_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/testkit"
)

const chartPath, podCount = "../../deploy/helm/sketchmon", 3

// manifest has the fields of a Kubernetes object that the test reads.
type manifest struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct{ Template struct{ Spec podSpec } }
}

type podSpec struct {
	SecurityContext struct {
		RunAsUser int `yaml:"runAsUser"`
	} `yaml:"securityContext"`
	Containers []struct {
		Args            []string
		SecurityContext struct{ Capabilities struct{ Add []string } } `yaml:"securityContext"`
		VolumeMounts    []struct {
			Name      string
			MountPath string `yaml:"mountPath"`
		} `yaml:"volumeMounts"`
	}
}

// release is the chart's objects, and the volumes and the network that a Kubernetes cluster would give its pods.
type release struct {
	image
	// manifests is indexed by kind and name.
	manifests    map[[2]string]manifest
	hostsPath    string
	networkPaths [podCount]string
}

func formatPodName(index int) string { return fmt.Sprint("mon-", index) }

func formatConfigPath(index int) string {
	return "/etc/sketchmon/config/" + formatPodName(index) + ".yaml"
}

func installRelease(t *testing.T, built image) *release {
	values := []string{chartPath, "--set", "image=sketchmon,edges.interface=in-helm,coordinators.settings.retention=10m,edges.settings.labels.role=node"}
	runProgram(t, "helm", append([]string{"lint", "--strict"}, values...)...)
	r := &release{image: built, manifests: map[[2]string]manifest{}}
	for decoder := yaml.NewDecoder(bytes.NewReader(runProgram(t, "helm", append([]string{"template", "mon", "--namespace", "net"}, values...)...))); ; {
		var m manifest
		err := decoder.Decode(&m)
		if errors.Is(err, io.EOF) {
			break
		}
		testkit.RequireNoError(t, err)
		r.manifests[[2]string{m.Kind, m.Metadata.Name}] = m
	}
	inputtest.RunIP(t, "link add pods up type bridge")
	inputtest.RunIP(t, "address add 10.77.0.254/24 dev pods")
	var hosts string
	for index := range podCount {
		// The process only keeps the namespace, as a pod's sandbox does.
		holder := exec.CommandContext(t.Context(), "sleep", "infinity")
		holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		testkit.RequireNoError(t, holder.Start())
		t.Cleanup(func() { _ = holder.Wait() })
		r.networkPaths[index] = fmt.Sprintf("/proc/%d/ns/net", holder.Process.Pid)
		inputtest.RunIP(t, "link add pod%d up master pods type veth peer name eth0 netns %d", index, holder.Process.Pid)
		runProgram(t, "nsenter", "--net="+r.networkPaths[index], "sh", "-ec", fmt.Sprintf("ip link set lo up; ip address add 10.77.0.%d/24 dev eth0; ip link set eth0 up", index+1))
		hosts += fmt.Sprintf("10.77.0.%d %s.mon-peers.net.svc.cluster.local\n", index+1, formatPodName(index))
	}
	r.hostsPath = testkit.WriteFile(t, "hosts", hosts)
	testkit.RequireNoError(t, os.Chmod(r.hostsPath, 0o644))
	return r
}

// newVolume returns a directory of userID with files.
func (r *release) newVolume(userID int, files map[string]string) string {
	directory := r.t.TempDir()
	testkit.RequireNoError(r.t, os.Chown(directory, userID, userID))
	for name, content := range files {
		testkit.RequireNoError(r.t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	return directory
}

// startPod gives the pod empty volumes, apart from the ConfigMap of its workload's name, and those in volumes.
func (r *release) startPod(kind, workloadName, podName, networkPath string, volumes map[string]string) (stop func()) {
	spec := r.manifests[[2]string{kind, workloadName}].Spec.Template.Spec
	userID, described := spec.SecurityContext.RunAsUser, spec.Containers[0]
	c := container{name: podName, userID: &userID, capabilities: described.SecurityContext.Capabilities.Add, networkPath: networkPath, mounts: map[string]string{"/etc/hosts": r.hostsPath}}
	for _, argument := range described.Args {
		c.arguments = append(c.arguments, strings.ReplaceAll(argument, "$(POD_NAME)", podName))
	}
	volumes["config"] = r.newVolume(userID, r.manifests[[2]string{"ConfigMap", workloadName}].Data)
	for _, mount := range described.VolumeMounts {
		if c.mounts[mount.MountPath] = volumes[mount.Name]; volumes[mount.Name] == "" {
			c.mounts[mount.MountPath] = r.newVolume(userID, nil)
		}
	}
	return r.start(c)
}

func readSecrets(t *testing.T, directory string) map[string]string {
	entries, err := os.ReadDir(directory)
	testkit.RequireNoError(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		testkit.RequireNoError(t, err)
		files[entry.Name()] = string(data)
	}
	return files
}

func waitForHealthyShard(t *testing.T, admin *client.Client) {
	t.Helper()
	testkit.WaitUntil(t, func() error {
		status, err := admin.Status(t.Context())
		if err == nil && !status.Ready {
			err = errors.New("the coordinator is not ready")
		}
		for index := 0; err == nil && index < podCount; index++ {
			if member := status.Shards[0].Coordinators[index]; !member.IsHealthy() || member.IsLearner {
				err = fmt.Errorf("the coordinators are %+v, expected healthy voters", status.Shards[0].Coordinators)
			}
		}
		return err
	})
}

func TestChartStartsFromSecretsAndNeverStartsEmptyByItself(t *testing.T) {
	built := buildImage(t)
	t.Parallel()
	r := installRelease(t, built)
	clusterDirectory := filepath.Join(t.TempDir(), "cluster")
	runProgram(t, os.Getenv(executableVariable), "init", clusterDirectory, "--secrets-for", "10.77.0.1")
	var config client.Config
	testkit.RequireNoError(t, configfile.Load(filepath.Join(clusterDirectory, "client.yaml"), &config))
	admin, err := client.New(config)
	testkit.RequireNoError(t, err)
	secrets := r.newVolume(0, readSecrets(t, filepath.Join(clusterDirectory, "coordinators")))
	var stops [podCount]func()
	replacePod := func(index int) {
		if stops[index] != nil {
			stops[index]()
		}
		stops[index] = r.startPod("StatefulSet", "mon", formatPodName(index), r.networkPaths[index], map[string]string{"secrets": secrets})
	}
	startEmptyPods := func() {
		for index := range podCount {
			replacePod(index)
		}
		time.Sleep(4 * time.Second)
		if status, err := admin.Status(t.Context()); err == nil {
			t.Fatalf("coordinators with empty volumes have the status %+v, expected them to wait", status)
		}
	}
	startEmptyPods()
	runCommand(t, r.newExec("mon-0", "bootstrap", "--config", formatConfigPath(0)))
	waitForHealthyShard(t, admin)

	tokenDirectory := t.TempDir()
	limits := api.JoinTokenLimits{Name: "nodes", Region: "k8s", MaxJoinCount: 10, ExpiresAt: time.Now().Add(time.Hour)}
	_, err = admin.CreateJoinToken(t.Context(), limits, filepath.Join(tokenDirectory, "join-token.yaml"))
	testkit.RequireNoError(t, err)
	inputtest.CreateVethPair(t, "out-helm", "in-helm")
	r.startPod("DaemonSet", "mon-edge", "node", "", map[string]string{"secrets": tokenDirectory, "pins": inputtest.MountBPFFileSystem(t)})
	waitForTraffic(t, admin, "out-helm")

	// One lost volume needs no operator, who cannot fork the cluster either.
	replacePod(0)
	if output, err := r.newExec("mon-0", "bootstrap", "--config", formatConfigPath(0)).CombinedOutput(); err == nil || !strings.Contains(string(output), "the cluster exists") {
		t.Errorf("a second bootstrap has the output %s and the error %v, expected a refusal", output, err)
	}
	waitForHealthyShard(t, admin)

	backup := runCommand(t, r.newExec("mon-1", "backup", "-", "--config", formatConfigPath(1)))
	for _, stop := range stops {
		stop()
	}
	startEmptyPods()
	restore := r.newExec("mon-0", "restore", "-", "--accept-data-loss", "--config", formatConfigPath(0))
	restore.Stdin = bytes.NewReader(backup)
	runCommand(t, restore)
	testkit.WaitUntil(t, func() error {
		edges, err := admin.Roster(t.Context())
		if err == nil && len(edges) != 1 {
			err = fmt.Errorf("the restored roster is %v, expected the node's edge", edges)
		}
		return err
	})
}
