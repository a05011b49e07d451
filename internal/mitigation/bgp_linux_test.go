package mitigation

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestMain(m *testing.M) { os.Exit(inputtest.RunInNamespace(m)) }

const birdConfig = `router id 192.0.2.1;
flow4 table ipv4_flows;
flow6 table ipv6_flows;
protocol device {}
protocol bgp announcer {
	local 127.0.%[1]d.1 port 1179 as 64496; neighbor 127.0.%[1]d.2 as 64496; strict bind; passive;
	flow4 { table ipv4_flows; import all; export none; };
	flow6 { table ipv6_flows; import all; export none; };
}
`

// exabgpConfig is that of docs/mitigation.md.
const exabgpConfig = `process sketchmon {
	run /usr/bin/env %[2]s %[3]s;
	encoder text;
}
neighbor 127.0.%[1]d.1 {
	router-id 192.0.2.2; local-address 127.0.%[1]d.2; local-as 64496; peer-as 64496; connect 1179;
	family { ipv4 flow; ipv6 flow; }
	api { processes [ sketchmon ]; }
}
`

// session is a scripted API, the real command under ExaBGP, and BIRD as the router.
type session struct {
	*testing.T
	directory string
	api       *httptest.Server
	exabgp    *exec.Cmd
	// configPath is the file of exabgp.
	configPath string
	isFiring   atomic.Bool
	// isHanging makes the API reply to no request.
	isHanging atomic.Bool
}

func (s *session) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if s.isHanging.Load() {
		<-request.Context().Done()
		return
	}
	state := newState(time.Now())
	if s.isFiring.Load() {
		state = newState(time.Now(), "198.51.100.1", "2001:db8::1", "203.0.113.1")
		terms := &state.Alerts[0].Evidence.Signature.Terms
		*terms = append(*terms, signature.Term{
			Match: map[traffic.Dimension][]string{traffic.Protocol: {"tcp"}, traffic.TCPFlags: {"syn"}, traffic.DstAddr: {"198.51.100.1"}}, IPLengths: [][2]uint64{{40, 46}},
		}, signature.Term{Match: map[traffic.Dimension][]string{traffic.Protocol: {"udp"}, traffic.DstPort: {"none"}, traffic.DstAddr: {"198.51.100.1"}}})
		for index := range *terms {
			(*terms)[index].FloodedUntil = time.Now()
		}
	}
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(state) // The announcer may have ended.
}

func (s *session) startProcess(environment []string, name string, arguments ...string) *exec.Cmd {
	output, err := os.Create(filepath.Join(s.directory, name+".log"))
	testkit.RequireNoError(s, err)
	command := exec.Command(testkit.FindProgram(s, name), arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), output, output
	testkit.RequireNoError(s, command.Start())
	s.Cleanup(func() {
		_, _, _ = command.Process.Kill(), command.Wait(), output.Close() // It may have ended.
		if text, _ := os.ReadFile(output.Name()); s.Failed() {
			s.Logf("%s:\n%s", name, text)
		}
	})
	return command
}

// readDocumentedPrefixes returns those flags of the manual's run line, so that ExaBGP's parser reads them.
func readDocumentedPrefixes(t *testing.T) []byte {
	manual, err := os.ReadFile("../../docs/mitigation.md")
	testkit.RequireNoError(t, err)
	return regexp.MustCompile(`run /usr/bin/env .*?(--prefixes .*) --state-file`).FindSubmatch(manual)[1]
}

// startSession uses the addresses 127.0.subnet.0/24.
func startSession(t *testing.T, executable string, subnet int, flags string) *session {
	s := &session{T: t, directory: t.TempDir()}
	s.api = httptest.NewServer(s)
	t.Cleanup(func() { s.api.CloseClientConnections(); s.api.Close() })
	s.isFiring.Store(true)
	// The announcer has the process ID of the script.
	script := filepath.Join(s.directory, "announce")
	testkit.RequireNoError(t, os.WriteFile(script, fmt.Appendf(nil, `#!/bin/sh
cd %s; echo $$ >pid
SKETCHMON_TOKEN=test exec %s alerts announce --format exabgp --url %s "$@" --allow-sources 192.0.2.53 --hold 5s --state-file state %s
`, s.directory, executable, s.api.URL, flags), 0o700))
	s.startProcess(nil, "bird", "-f", "-s", filepath.Join(s.directory, "socket"), "-c", testkit.WriteFile(t, "bird.conf", fmt.Sprintf(birdConfig, subnet)))
	s.configPath = testkit.WriteFile(t, "exabgp.conf", fmt.Sprintf(exabgpConfig, subnet, script, readDocumentedPrefixes(t)))
	s.exabgp = s.startProcess([]string{"exabgp_api_cli=false", "exabgp_log_destination=stdout", "exabgp_daemon_user=root", "exabgp_daemon_drop=false"},
		"exabgp", s.configPath)
	return s
}

func (s *session) queryRouter(command string) string {
	output, _ := exec.Command(testkit.FindProgram(s, "birdc"), "-s", filepath.Join(s.directory, "socket"), command).CombinedOutput() // The callers test the text.
	return string(output)
}

// waitForRoutes returns the router's routes once they are count, and its session has the given state.
func (s *session) waitForRoutes(count int, isEstablished bool) (routes string) {
	s.Helper()
	testkit.WaitUntil(s, func() error {
		routes = s.queryRouter("show route table all all")
		if strings.Count(routes, "{ dst ") != count || strings.Contains(s.queryRouter("show protocols"), "Established") != isEstablished {
			return fmt.Errorf("expected %d routes, and a session: %t; the router has:\n%s", count, isEstablished, routes)
		}
		return nil
	})
	return routes
}

func (s *session) readProcessID() int {
	text, _ := os.ReadFile(filepath.Join(s.directory, "pid")) // It is 0 while the file is written.
	id, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return id
}

func (s *session) killAnnouncer() {
	id := s.readProcessID()
	if id <= 0 {
		s.Fatal("the announcer has not started")
	}
	testkit.RequireNoError(s, syscall.Kill(id, syscall.SIGKILL))
}

// routeCount is the routes of a session that is firing.
const routeCount = 7

// buildAnnouncer skips the test unless it can start a session.
func buildAnnouncer(t *testing.T) (executable string) {
	inputtest.RequireNamespace(t)
	testkit.FindProgram(t, "exabgp")
	testkit.FindProgram(t, "bird")
	executable = filepath.Join(t.TempDir(), "sketchmon")
	testkit.RequireNoError(t, testkit.BuildExecutable(executable))
	return executable
}

func TestRouterGetsEachRouteUntilItExpires(t *testing.T) {
	executable := buildAnnouncer(t)
	subnet := 0
	for name, endRoutes := range map[string]func(*session){
		"the alert clears": func(s *session) {
			s.isFiring.Store(false)
			clearedAt := time.Now()
			if s.waitForRoutes(0, true); time.Since(clearedAt) < time.Second {
				s.Errorf("the routes were held for %s, expected about 5s", time.Since(clearedAt))
			}
		},
		"the cluster hangs": func(s *session) {
			s.isHanging.Store(true)
			s.waitForRoutes(0, true)
		},
		"the announcer and the cluster die": func(s *session) {
			s.killAnnouncer()
			s.api.Close()
			s.waitForRoutes(0, true)
		},
		"the announcer dies during the flood": func(s *session) {
			firstID := s.readProcessID()
			s.killAnnouncer()
			testkit.WaitUntil(s, func() error {
				if log, _ := os.ReadFile(filepath.Join(s.directory, "exabgp.log")); strings.Count(string(log), `msg="announce `) < 2*routeCount {
					return fmt.Errorf("no successor of process %d has announced the routes", firstID)
				}
				return nil
			})
			if status := s.queryRouter("show protocols all"); len(regexp.MustCompile(`Import withdraws: +0 `).FindAllString(status, -1)) != 2 {
				s.Errorf("a route has flapped:\n%s", status)
			}
			s.isFiring.Store(false)
			s.waitForRoutes(0, true)
		},
		"the announcer cannot start again": func(s *session) {
			s.isHanging.Store(true)
			testkit.RequireNoError(s, os.Remove(filepath.Join(s.directory, "announce")))
			s.killAnnouncer()
			s.waitForRoutes(0, false)
		},
		"the announcer fails at each start": func(s *session) {
			testkit.RequireNoError(s, os.WriteFile(filepath.Join(s.directory, "announce"), []byte("#!/bin/sh\nexit 1\n"), 0o700))
			s.killAnnouncer()
			s.waitForRoutes(0, false)
		},
		"ExaBGP dies": func(s *session) {
			testkit.RequireNoError(s, s.exabgp.Process.Kill())
			s.waitForRoutes(0, false)
		},
	} {
		subnet++
		t.Run(name, func(t *testing.T) {
			subnet := subnet
			t.Parallel()
			s := startSession(t, executable, subnet, "--apply")
			routes := s.waitForRoutes(routeCount, true)
			// Only the routes that discard have the community of a rate of 0.
			for expected, count := range map[string]int{
				"dst 198.51.100.1/32; proto 17; sport 123; }": 1, "dst 2001:db8::1/128; next header 17; sport 123; }": 1, "src 192.0.2.53/32": 3,
				"length 40..46": 2, "is_fragment": 2, "0x80060000": 4,
			} {
				if strings.Count(routes, expected) != count {
					t.Errorf("the router has %q %d times, expected %d:\n%s", expected, strings.Count(routes, expected), count, routes)
				}
			}
			endRoutes(s)
		})
	}
	t.Run("dry run", func(t *testing.T) {
		t.Parallel()
		s := startSession(t, executable, 100, "| tee output")
		testkit.WaitUntil(t, func() error {
			if output, _ := os.ReadFile(filepath.Join(s.directory, "output")); strings.Count(string(output), "# announce flow route") != routeCount {
				return fmt.Errorf("the output is %q, expected %d comments", output, routeCount)
			}
			return nil
		})
		s.waitForRoutes(0, true)
	})
}

func TestKnownBugRoutesOutlastAnAnnouncerThatCannotWithdrawThem(t *testing.T) {
	executable := buildAnnouncer(t)
	for index, test := range []struct {
		name          string
		stopAnnouncer func(*session)
	}{
		{"the announcer is suspended", func(s *session) {
			id := s.readProcessID()
			testkit.RequireNoError(s, syscall.Kill(id, syscall.SIGSTOP))
			// ExaBGP ends first, so that it starts no successor.
			s.Cleanup(func() { _, _ = s.exabgp.Process.Kill(), syscall.Kill(id, syscall.SIGKILL) })
		}},
		{"a reload removes the announcer", func(s *session) {
			config, err := os.ReadFile(s.configPath)
			testkit.RequireNoError(s, err)
			testkit.RequireNoError(s, os.WriteFile(s.configPath, regexp.MustCompile(`(?s)process sketchmon \{.*?\}|api \{.*?\}`).ReplaceAll(config, nil), 0o600))
			testkit.WaitUntil(s, func() error {
				// ExaBGP ignores the signal while it sends updates.
				if err := syscall.Kill(s.readProcessID(), 0); err == nil {
					time.Sleep(time.Second)
					return errors.Join(errors.New("the announcer still runs"), s.exabgp.Process.Signal(syscall.SIGUSR1))
				}
				return nil
			})
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			s := startSession(t, executable, 200+index, "--apply")
			s.waitForRoutes(routeCount, true)
			test.stopAnnouncer(s)
			s.isFiring.Store(false)
			time.Sleep(7 * time.Second)
			if !strings.Contains(s.queryRouter("show route table all all"), "{ dst ") {
				t.Error("the routes have ended with their hold: make this a regression test, and delete the known issue")
			}
		})
	}
}
