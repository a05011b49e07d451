package capture_test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// startUp returns once "up" has printed that it is ready, with the token in the page's address.
func startUp(t *testing.T, arguments ...string) (_ *exec.Cmd, token string) {
	command := exec.CommandContext(t.Context(), os.Getenv(executableVariable), append([]string{"up"}, arguments...)...)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if _, text, hasToken := strings.Cut(lines.Text(), "/#token="); hasToken {
			token = text
		} else if strings.HasPrefix(lines.Text(), "Press Ctrl-C") {
			return command, token
		}
	}
	t.Fatal("up has ended before it was ready")
	return nil, ""
}

func TestUpKeepsItsCountsAcrossARestartAndTakesFurtherEdges(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "takes six epochs")
	t.Parallel()
	const frameCount, port = 500, "17700"
	inputtest.CreateVethPair(t, "out-up", "in-up")
	directory := t.TempDir()
	first, token := startUp(t, "--interface", "in-up", "--directory", directory, "--port", port)
	start := traffic.EpochAt(time.Now()).Start()
	inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, "out-up"), inputtest.BuildUDPFrame("10.0.0.1", "198.51.100.1", 4242, nil), frameCount)
	end := traffic.EpochAt(time.Now()).End()
	stranger, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:" + port}})
	testkit.RequireNoError(t, err)
	if _, err := stranger.Query(t.Context(), query.Request{Dimension: traffic.SrcPrefix}); err == nil {
		t.Error("a client without a token has read the host's traffic")
	}
	reader, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:" + port}, Token: token})
	testkit.RequireNoError(t, err)
	checkCount := func() error {
		answer, err := reader.Query(t.Context(), query.Request{Dimension: traffic.DstPort, Keys: []string{"4242"}, Start: start, End: end})
		if err == nil && (answer.Partial || answer.End.Before(end) || answer.Total < frameCount || answer.Results[0].Estimate < frameCount/2) {
			err = fmt.Errorf("the answer is %+v, expected a complete one of %d packets", answer, frameCount)
		}
		return err
	}
	time.Sleep(time.Until(end))
	testkit.WaitUntil(t, checkCount)
	testkit.RequireNoError(t, first.Process.Signal(syscall.SIGINT))
	testkit.RequireNoError(t, first.Wait())

	startUp(t, "--interface", "in-up", "--directory", directory, "--advertise", "127.0.0.77")
	testkit.RequireNoError(t, checkCount())
	var config client.Config
	testkit.RequireNoError(t, configfile.Load(filepath.Join(directory, "cluster", "client.yaml"), &config))
	admin, err := client.New(config)
	testkit.RequireNoError(t, err)
	credentials := t.TempDir()
	enrolled, err := admin.Enroll(t.Context(), []api.NewEdge{{Name: "further", Region: "ams"}}, credentials)
	testkit.RequireNoError(t, err)
	if host, _, _ := net.SplitHostPort(enrolled[0].Coordinators[0]); host != "127.0.0.77" {
		t.Errorf("the credential has the addresses %v, expected the advertised one", enrolled[0].Coordinators)
	}
	further := exec.CommandContext(t.Context(), os.Getenv(executableVariable),
		"edge", "--credential", client.CredentialPath(credentials, "further"), "--data-directory", credentials, "--interface", "out-up")
	testkit.RequireNoError(t, further.Start())
	t.Cleanup(func() { _ = further.Wait() })
	time.Sleep(traffic.EpochDuration)
	testkit.WaitUntil(t, func() error {
		answer, err := reader.Query(t.Context(), query.Request{Dimension: traffic.DstPort})
		if err == nil && answer.Coverage.CoveredCount != 2 {
			err = fmt.Errorf("the coverage is %+v, expected both edges", answer.Coverage)
		}
		return err
	})
}

func TestUpCountsItsHostWhateverAddressesItAdvertises(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "takes four epochs")
	t.Parallel()
	inputtest.CreateVethPair(t, "out-nat", "in-nat")
	directory := t.TempDir()
	first, _ := startUp(t, "--interface", "in-nat", "--directory", directory, "--port", "17710")
	testkit.RequireNoError(t, first.Process.Signal(syscall.SIGINT))
	testkit.RequireNoError(t, first.Wait())
	path := filepath.Join(directory, "cluster", "local", "coordinator.yaml")
	var config coordinator.Config
	testkit.RequireNoError(t, configfile.Load(path, &config))
	config.API = coordinator.Listener{Listen: ":17715", Advertise: "203.0.113.10:17715"}
	testkit.RequireNoError(t, configfile.Save(path, config))
	startUp(t, "--interface", "in-nat", "--directory", directory, "--advertise", "203.0.113.10")
}

func TestUpCountsAgainAfterARestore(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "takes four epochs")
	t.Parallel()
	inputtest.CreateVethPair(t, "out-restore", "in-restore")
	directory := t.TempDir()
	runCommand := func(configPath string, arguments ...string) error {
		output, err := exec.CommandContext(t.Context(), os.Getenv(executableVariable), append(arguments, "--config", filepath.Join(directory, "cluster", configPath))...).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%v: %w: %s", arguments, err, output)
		}
		return nil
	}
	first, _ := startUp(t, "--interface", "in-restore", "--directory", directory, "--port", "17720")
	backup := filepath.Join(t.TempDir(), "backup")
	testkit.RequireNoError(t, runCommand("local/coordinator.yaml", "backup", backup))
	testkit.RequireNoError(t, first.Process.Signal(syscall.SIGINT))
	testkit.RequireNoError(t, first.Wait())
	testkit.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "edge")))
	testkit.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "cluster", "local", "data")))
	testkit.RequireNoError(t, runCommand("local/coordinator.yaml", "restore", backup, "--accept-data-loss"))
	go func() {
		for _, arguments := range [][]string{{"recover", "activate", "--shards", "1"}, {"fleet", "confirm"}} {
			for wait.Sleep(t.Context(), time.Second) && runCommand("client.yaml", arguments...) != nil {
				continue
			}
		}
	}()
	// The host gets a new credential and has no verified clock, and cannot reach the advertised address.
	startUp(t, "--interface", "in-restore", "--directory", directory, "--advertise", "203.0.113.10")
}
