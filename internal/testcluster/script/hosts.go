package script

import (
	"fmt"
	"math"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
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

// removeHost is "remove HOST [as-of=MARK]". It ends the host's traffic, and does not stop its edge.
func removeHost(s *Scenario, line *Line) (string, error) {
	h := s.findHost(line)
	h.endTraffic()
	if line.HasArg("as-of") {
		return "", s.correctDate(h, "as_of", s.FindMark(line, "as-of", 0))
	}
	return "", s.Admin().RemoveEdges(s.T.Context(), []string{h.Name})
}

func (s *Scenario) correctDate(h *host, parameter string, epoch traffic.Epoch) error {
	return s.Admin().CorrectDates(s.T.Context(), []string{h.Name}, url.Values{parameter: {epoch.Start().UTC().Format(time.RFC3339)}})
}

// updateHost is "update HOST region=REGION" or "update HOST since=MARK". The first update to a region sets the true date.
func updateHost(s *Scenario, line *Line) (string, error) {
	h := s.findHost(line)
	if line.HasArg("since") {
		return "", s.correctDate(h, "since", s.FindMark(line, "since", 0))
	}
	region := line.Text("region", "")
	_, err := s.Admin().UpdateEdges(s.T.Context(), []api.EdgeUpdate{{Name: h.Name, Region: region}})
	if err == nil {
		h.regions = append(h.regions, timelineEntry[string]{traffic.EpochAt(time.Now()) + 1, region})
	}
	return "", err
}

// rotateCredential is "rotate HOST [keep-old]". The edge restarts with the new credential, unless keep-old is given.
func rotateCredential(s *Scenario, line *Line) (string, error) {
	h := s.findHost(line)
	old, shouldKeepOld := h.Config.Credential, line.Flag("keep-old")
	if err := h.Rotate(); err != nil {
		return "", err
	}
	if shouldKeepOld {
		h.Config.Credential = old
	} else if h.IsRunning() {
		h.Stop()
		h.Start()
	}
	return "", nil
}

// setCustomers is "set-customers names=(NAME,...)", with the customers of the first of testcluster.StandardFlows.
// The first command with those names sets the true date.
func setCustomers(s *Scenario, line *Line) (string, error) {
	names := line.List("names")
	csv := []byte("prefix,customer\n")
	for index, name := range names {
		csv = fmt.Appendf(csv, "%s/32,%s\n", testcluster.StandardFlows[index].Destination, name)
	}
	change, err := s.Admin().ChangeCustomers(s.T.Context(), csv, api.CustomerMapOptions{IsConfirmed: true})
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
