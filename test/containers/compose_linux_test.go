package containers_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// waitForTraffic sends frames into senderName until a complete answer has counted some.
func waitForTraffic(t *testing.T, reader *client.Client, senderName string) {
	t.Helper()
	socket := inputtest.OpenPacketSocket(t, senderName)
	testkit.WaitUntil(t, func() error {
		inputtest.SendFrames(t, socket, inputtest.BuildUDPFrame("10.0.0.1", "198.51.100.1", 4242, nil), 100)
		time.Sleep(100 * time.Millisecond)
		answer, err := reader.Query(t.Context(), query.Request{Dimension: traffic.DstPort, Keys: []string{"4242"}})
		if err == nil && (answer.Partial || answer.Results[0].Lower == 0) {
			err = fmt.Errorf("the answer is %+v, expected a complete one with packets", answer)
		}
		return err
	})
}

func TestComposeServiceCountsItsHost(t *testing.T) {
	built := buildImage(t)
	t.Parallel()
	render := exec.CommandContext(t.Context(), testkit.FindProgram(t, "docker-compose"), "--file", "../../deploy/compose/compose.yaml", "config", "--format", "json")
	render.Env = []string{"SKETCHMON_INTERFACE=in-compose", "HOME=" + t.TempDir()}
	var project struct {
		Services map[string]struct {
			Command      []string
			User         string
			Capabilities []string `json:"cap_add"`
			Volumes      []struct{ Target string }
		}
	}
	testkit.RequireNoError(t, json.Unmarshal(runCommand(t, render), &project))
	service := project.Services["sketchmon"]
	userID, err := strconv.Atoi(service.User)
	testkit.RequireNoError(t, err)
	inputtest.CreateVethPair(t, "out-compose", "in-compose")
	volume := t.TempDir()
	built.start(container{
		name: "compose", arguments: service.Command, userID: &userID, capabilities: service.Capabilities, mounts: map[string]string{service.Volumes[0].Target: volume},
	})
	var token []byte
	testkit.WaitUntil(t, func() (err error) {
		token, err = os.ReadFile(filepath.Join(volume, "cluster", "local", "read.token"))
		return err
	})
	reader, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:7700"}, Token: strings.TrimSpace(string(token))})
	testkit.RequireNoError(t, err)
	waitForTraffic(t, reader, "out-compose")
}
