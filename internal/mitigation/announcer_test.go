package mitigation

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/atomicfile"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// speaker models ExaBGP 4.2 for successive announcers. It fails the test if a route ever discards without the one that accepts.
type speaker struct {
	*testing.T
	statePath string
	mutex     sync.Mutex
	routes    map[string]bool
	// cutLine precedes the next command. The speaker reads nothing while isStalled, and refuses a command that has refusedText.
	cutLine, refusedText string
	isStalled, isFlooded bool
}

const floodedAddressCount, routesPerAddress = 3, 2

func newSpeaker(t *testing.T) *speaker {
	return &speaker{T: t, statePath: filepath.Join(t.TempDir(), "state"), routes: map[string]bool{}, isFlooded: true}
}

func (s *speaker) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *speaker) applyCommand(line string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	line, s.cutLine = s.cutLine+line, ""
	verb, route, _ := strings.Cut(line, " ")
	switch {
	case s.isStalled:
		return ""
	case line == versionCommand:
		return "exabgp 4.2.21\ndone\n"
	case verb == "#":
	case verb != announceVerb && verb != withdrawVerb, strings.Count(line, "flow route") != 1, s.refusedText != "" && strings.Contains(line, s.refusedText):
		return "error\n"
	case verb == announceVerb:
		s.routes[route] = true
	default:
		delete(s.routes, route)
	}
	for route := range s.routes {
		if accept := strings.NewReplacer("discard", "accept", " protocol", " source 192.0.2.53/32; protocol").Replace(route); strings.Contains(route, "discard") && !s.routes[accept] {
			s.Errorf("after %q, the allowed source is dropped by %q", line, route)
		}
	}
	return "done\n"
}

// startAnnouncer returns a function that stops it, and returns its error. staleReplies are those to a predecessor.
func (s *speaker) startAnnouncer(isDryRun bool, staleReplies string) (stop func() error) {
	commandReader, commandWriter := io.Pipe()
	replyReader, replyWriter := io.Pipe()
	go func() {
		_, _ = io.WriteString(replyWriter, staleReplies) // The announcer may have ended.
		for lines := bufio.NewScanner(commandReader); lines.Scan(); {
			_, _ = io.WriteString(replyWriter, s.applyCommand(lines.Text()))
		}
	}()
	policy := newTable().policy
	policy.MaxRouteCount, policy.Hold, policy.AllowedSources = 100, time.Minute, []netip.Prefix{netip.MustParsePrefix("192.0.2.53/32")}
	ctx, cancel := context.WithCancel(s.Context())
	result := make(chan error, 1)
	go func() {
		result <- Run(ctx, Config{
			Policy: policy, StatePath: s.statePath, IsDryRun: isDryRun, Commands: commandWriter, Replies: replyReader, Logger: slog.New(slog.DiscardHandler),
			ReadAlerts: func(context.Context) (state alert.State, _ error) {
				s.update(func() {
					if state = newState(time.Now()); s.isFlooded {
						state = newState(time.Now(), "198.51.100.1", "198.51.100.2", "198.51.100.3")
					}
				})
				return state, nil
			},
		})
	}()
	return func() error {
		cancel()
		defer replyWriter.Close()
		defer commandWriter.Close()
		return <-result
	}
}

func (s *speaker) expectRoutes(delay time.Duration, expected int) {
	s.Helper()
	time.Sleep(delay)
	s.update(func() {
		if len(s.routes) != expected {
			s.Errorf("ExaBGP has %d routes, expected %d: %v", len(s.routes), expected, s.routes)
		}
	})
}

func TestRouteChangesOnlyOnItsAcknowledgement(t *testing.T) {
	const routeCount = floodedAddressCount * routesPerAddress
	// endInStall stops an announcer whose holds have ended while ExaBGP was not reading.
	endInStall := func(s *speaker, stop func() error) {
		s.update(func() { s.isStalled, s.isFlooded = true, false })
		time.Sleep(90 * time.Second)
		startTime := time.Now()
		if err := stop(); !strings.Contains(fmt.Sprint(err), "6 routes are not withdrawn") || time.Since(startTime) > stopTimeout+time.Second {
			s.Errorf("the announcer has stopped after %s with %v, expected the count of routes within %s", time.Since(startTime), err, stopTimeout)
		}
		s.update(func() { s.isStalled = false })
	}
	for name, run := range map[string]func(s *speaker, stop func() error) func() error{
		"a successor follows a cut line and stale replies": func(s *speaker, stop func() error) func() error {
			testkit.RequireNoError(s, stop())
			s.expectRoutes(0, 0)
			s.update(func() { s.cutLine = "withdraw flow route { ma" })
			stop = s.startAnnouncer(false, "done\nerror\ndone\n")
			s.expectRoutes(time.Second, routeCount)
			return stop
		},
		"an exception is refused": func(s *speaker, stop func() error) func() error {
			testkit.RequireNoError(s, stop())
			s.update(func() { s.refusedText = "announce flow route { match { destination 198.51.100.2/32; source" })
			stop = s.startAnnouncer(false, "")
			s.expectRoutes(5*time.Second, floodedAddressCount-1)
			s.update(func() { s.refusedText = "" })
			s.expectRoutes(time.Second, routeCount)
			return stop
		},
		"a withdrawal is refused": func(s *speaker, stop func() error) func() error {
			s.update(func() { s.refusedText, s.isFlooded = "198.51.100.2/32; protocol", false })
			s.expectRoutes(70*time.Second, floodedAddressCount+1)
			s.update(func() { s.refusedText = "" })
			s.expectRoutes(time.Second, 0)
			return stop
		},
		"the announcer ends while ExaBGP stalls": func(s *speaker, stop func() error) func() error {
			endInStall(s, stop)
			stop = s.startAnnouncer(false, "")
			s.expectRoutes(time.Second, 0)
			return stop
		},
		"a reload starts a dry run": func(s *speaker, stop func() error) func() error {
			endInStall(s, stop)
			s.update(func() { s.isFlooded = true })
			stop = s.startAnnouncer(true, "")
			s.expectRoutes(time.Second, 0)
			return stop
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSpeaker(t)
				stop := s.startAnnouncer(false, "")
				s.expectRoutes(time.Second, routeCount)
				testkit.RequireNoError(t, run(s, stop)())
				s.expectRoutes(0, 0)
			})
		})
	}
}

func TestHungDiskDelaysOnlyAnnouncements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, isHung, repaired := newSpeaker(t), false, make(chan struct{})
		writeStateFile = func(path string, data []byte, mode fs.FileMode) error {
			var mustWait bool
			var repair chan struct{}
			if s.update(func() { mustWait, repair = isHung, repaired }); mustWait {
				<-repair
			}
			return atomicfile.WriteFile(path, data, mode)
		}
		defer func() { writeStateFile = atomicfile.WriteFile }()
		stop := s.startAnnouncer(false, "")
		s.expectRoutes(time.Second, floodedAddressCount*routesPerAddress)
		s.update(func() { s.isFlooded = false })
		time.Sleep(59 * time.Second)
		s.update(func() { isHung = true })
		s.expectRoutes(3*time.Second, 0)
		s.update(func() { s.isFlooded = true })
		s.expectRoutes(time.Minute, 0)
		close(repaired)
		s.expectRoutes(2*time.Second, floodedAddressCount*routesPerAddress)
		s.update(func() { repaired = make(chan struct{}) })
		time.Sleep(5 * time.Second)
		s.update(func() { s.isFlooded = false })
		s.expectRoutes(130*time.Second, 0)
		testkit.RequireNoError(t, stop())
		close(repaired)
		synctest.Wait()
	})
}
