package script

import (
	"fmt"
	"math"
	"net/url"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file holds the commands that change the catalog, and the truth that each one establishes.

// timeline has a value from each of some epochs onward. They ascend.
type timeline[T any] []timelineEntry[T]

type timelineEntry[T any] struct {
	firstEpoch traffic.Epoch
	value      T
}

func (t timeline[T]) findValue(epoch traffic.Epoch) (value T) {
	for _, entry := range t {
		if entry.firstEpoch <= epoch {
			value = entry.value
		}
	}
	return value
}

const never traffic.Epoch = math.MaxInt32

// host has traffic from firstEpoch until before endEpoch.
type host struct {
	*testcluster.Host
	firstEpoch  traffic.Epoch
	endEpoch    atomic.Int64
	shouldLeave atomic.Bool
	regions     timeline[string]
}

// addHost creates the line's subject. The argument name=NAME gives its edge another name.
func (s *Scenario) addHost(line *Line, firstEpoch traffic.Epoch) *host {
	h := &host{Host: s.NewHost(line.Text("name", line.Subject())), firstEpoch: firstEpoch}
	h.regions = timeline[string]{{0, line.Text("region", "")}}
	h.endEpoch.Store(int64(never))
	h.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
		if epoch < h.firstEpoch || int64(epoch) >= h.endEpoch.Load() {
			return nil
		}
		return testcluster.GenerateFlows(h.Index, 1, epoch, direction)
	}
	h.SetCutOff(line.Flag("isolated"))
	h.ClockOffset = line.Duration("clock-offset", 0)
	s.hosts[line.Subject()] = h
	return h
}

func (s *Scenario) findHost(line *Line) *host {
	return findNamed(line, "host", s.hosts, line.Subject())
}

// FindHost returns the host that the line's subject names.
func (s *Scenario) FindHost(line *Line) *testcluster.Host { return s.findHost(line).Host }

func (h *host) endTraffic() {
	h.endEpoch.CompareAndSwap(int64(never), int64(traffic.EpochAt(time.Now())+1))
}

// enrollHost is "enroll HOST region=REGION [shard=N] [name=NAME] [isolated] [clock-offset=DURATION]". A new host starts
// its edge, and has traffic from the next epoch. For an existing one, the command repeats a lost enrollment or join.
func enrollHost(s *Scenario, line *Line) (string, error) {
	request := api.NewEdge{Region: line.Text("region", "")}
	if shard := line.Int("shard", -1); shard >= 0 {
		request.Shard = &shard
	}
	if h, exists := s.hosts[line.Subject()]; exists {
		return "", h.Enroll(request)
	}
	h := s.addHost(line, traffic.EpochAt(time.Now())+1)
	if err := h.Enroll(request); err != nil {
		delete(s.hosts, line.Subject())
		return "", err
	}
	h.Start()
	return "", nil
}

// createToken is "create-token REGION [lifetime=DURATION]". The token has the name of its region.
func createToken(s *Scenario, line *Line) (string, error) {
	return "", s.CreateJoinToken(line.Subject(), line.Subject(), line.Duration("lifetime", 24*time.Hour))
}

// revokeToken is "revoke-token REGION [leaked]".
func revokeToken(s *Scenario, line *Line) (string, error) {
	_, err := s.Admin().RevokeJoinToken(s.T.Context(), line.Subject(), line.Flag("leaked"))
	return "", err
}

// joinHost is "join HOST region=REGION [name=NAME] [isolated] [clock-offset=DURATION]". The host starts
// its edge with the region's token, and has traffic from the current epoch.
func joinHost(s *Scenario, line *Line) (string, error) {
	h := s.addHost(line, traffic.EpochAt(time.Now()))
	h.UseJoinToken(h.regions.findValue(never))
	h.Config.Join.ShouldLeave = h.shouldLeave.Load
	h.Start()
	return "", nil
}

// leaveHost is "leave HOST". It ends the traffic of a joined host, and waits until its edge has left or given up.
func leaveHost(s *Scenario, line *Line) (_ string, err error) {
	h := s.findHost(line)
	h.endTraffic()
	h.shouldLeave.Store(true)
	h.OnExit = func(exitError error) { err = exitError }
	if h.IsRunning() {
		h.Interrupt()
	} else {
		h.StartLeave()
	}
	h.WaitForExit()
	return "", err
}

// endTraffic is "end-traffic HOST". The current epoch is the host's last, and nobody is told.
func endTraffic(s *Scenario, line *Line) (string, error) {
	s.findHost(line).endTraffic()
	return "", nil
}

// removeHost is "remove HOST [as-of=MARK] [keep-traffic]". It does not stop the edge.
func removeHost(s *Scenario, line *Line) (string, error) {
	h := s.findHost(line)
	if !line.Flag("keep-traffic") {
		h.endTraffic()
	}
	if line.HasArg("as-of") {
		return "", s.correctDate(h, "as_of", s.FindMark(line, "as-of", 0))
	}
	return "", s.Admin().RemoveEdges(s.T.Context(), []string{h.Name})
}

func (s *Scenario) correctDate(h *host, parameter string, epoch traffic.Epoch) error {
	return s.Admin().CorrectDates(s.T.Context(), []string{h.Name}, url.Values{parameter: {epoch.Start().UTC().Format(time.RFC3339)}})
}

// updateHost is "update HOST region=REGION [repeat]" or "update HOST since=MARK". With repeat, the true date stays that of the lost update.
func updateHost(s *Scenario, line *Line) (string, error) {
	h := s.findHost(line)
	if line.HasArg("since") {
		return "", s.correctDate(h, "since", s.FindMark(line, "since", 0))
	}
	region, isRepeated := line.Text("region", ""), line.Flag("repeat")
	_, err := s.Admin().UpdateEdges(s.T.Context(), []api.EdgeUpdate{{Name: h.Name, Region: region}})
	if err == nil && !isRepeated {
		h.regions = append(h.regions, timelineEntry[string]{traffic.EpochAt(time.Now()) + 1, region})
	}
	return "", err
}

// rotateCredential is "rotate HOST [keep-old]". The edge reloads its credential file, unless keep-old has restarted it with a copy.
func rotateCredential(s *Scenario, line *Line) (string, error) {
	h := s.findHost(line)
	if line.Flag("keep-old") {
		path := filepath.Join(s.T.TempDir(), "old.yaml")
		testkit.RequireNoError(s.T, h.Config.Credential.Save(path))
		old, err := credential.Load(path)
		testkit.RequireNoError(s.T, err)
		h.Stop()
		h.Config.Credential = old
		h.Start()
		defer func() { h.Config.Credential = old }()
	}
	return "", h.Rotate()
}

// setCustomers is "set-customers names=(NAME,...) [since=MARK] [confirm]", with the customers of the first of testcluster.StandardFlows.
// The first command with those names sets the true date.
func setCustomers(s *Scenario, line *Line) (string, error) {
	names := line.List("names")
	csv := []byte("prefix,customer\n")
	for index, name := range names {
		csv = fmt.Appendf(csv, "%s/32,%s\n", testcluster.StandardFlows[index].Destination, name)
	}
	options := api.CustomerMapOptions{IsConfirmed: line.Flag("confirm")}
	if line.HasArg("since") {
		options.Since = s.FindMark(line, "since", 0).Start()
	}
	change, err := s.Admin().ChangeCustomers(s.T.Context(), csv, options)
	isRepeated := slices.ContainsFunc(s.customers, func(entry timelineEntry[[]string]) bool { return slices.Equal(entry.value, names) })
	if err == nil && !isRepeated {
		s.customers = append(s.customers, timelineEntry[[]string]{change.FirstEpoch, names})
	}
	return "", err
}

// moveRegion is "move REGION shard=N".
func moveRegion(s *Scenario, line *Line) (string, error) {
	_, err := s.Admin().MoveRegions(s.T.Context(), []string{line.Subject()}, line.Int("shard", 0))
	return "", err
}
