// Package alerts tests alert rules on the virtual-time cluster.
package alerts

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/detector"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	alertmanagerAddress = "127.2.0.1:9093"
	// A host has calmRate packets/s to port 443, and floodRate in a flood.
	calmRate, threshold, floodRate = 10, 1000, 60_000
)

// post is one alert in a request to Alertmanager.
type post struct {
	Labels, Annotations map[string]string
	EndsAt              time.Time
	receivedAt          time.Time
}

// fleet is a cluster whose hosts flood on demand, and its Alertmanager.
type fleet struct {
	*testcluster.Cluster
	t     *testing.T
	hosts map[string]*testcluster.Host

	mutex sync.Mutex
	// floods has the first and last epoch of each host's flood.
	floods map[string][2]traffic.Epoch
	// furtherFlows is the result of setRates, by host.
	furtherFlows map[string][]testcluster.Flow
	// calmFlows has, by host, the flows that its flood displaces.
	calmFlows map[string][]testcluster.Flow
	posts     []post
	// detectors count the standing queries of each host.
	detectors map[string]*detector.Detector
}

// startFleet starts a host for each name, such as "ams-1" in the region ams. That region is on the last shard, and the others on shard 0.
func startFleet(t *testing.T, options testcluster.Options, names ...string) *fleet {
	return startFleetWithHosts(t, options, func(*testcluster.Host) {}, names...)
}

// startFleetWithHosts is startFleet, and calls editHost before the start of each host.
func startFleetWithHosts(t *testing.T, options testcluster.Options, editHost func(*testcluster.Host), names ...string) *fleet {
	f := &fleet{Cluster: testcluster.Start(t, options), t: t, hosts: map[string]*testcluster.Host{}, floods: map[string][2]traffic.Epoch{}}
	f.detectors, f.furtherFlows = map[string]*detector.Detector{}, map[string][]testcluster.Flow{}
	f.StartHTTPServer(alertmanagerAddress, f)
	for _, name := range names {
		region, _, _ := strings.Cut(name, "-")
		shard := 0
		if region == "ams" {
			shard = len(f.Shards) - 1
		}
		host := f.NewHost(name)
		host.ListFlows = func(epoch traffic.Epoch, _ traffic.Direction) []testcluster.Flow { return f.listFlows(name, epoch) }
		host.OnSchedule = func(_ traffic.Direction, settings meter.Settings) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.detectors[name] = settings.Detector
		}
		editHost(host)
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: region, Shard: &shard}))
		host.Start()
		f.hosts[name] = host
	}
	time.Sleep(3 * traffic.EpochDuration)
	return f
}

func (f *fleet) listFlows(name string, epoch traffic.Epoch) []testcluster.Flow {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	packetCount, calmFlows := uint64(calmRate*traffic.EpochDuration.Seconds()), f.calmFlows[name]
	if flood := f.floods[name]; flood[0] <= epoch && epoch <= flood[1] {
		packetCount, calmFlows = uint64(floodRate*traffic.EpochDuration.Seconds()), nil
	}
	return slices.Concat([]testcluster.Flow{{
		Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("192.0.2.1"), SrcPort: 123, DstPort: 443, Packets: packetCount, Bytes: 100 * packetCount,
	}}, calmFlows, f.furtherFlows[name])
}

// scheduleFlood floods the named host for epochCount epochs from the next.
func (f *fleet) scheduleFlood(name string, epochCount traffic.Epoch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	first := traffic.EpochAt(time.Now()) + 1
	f.floods[name] = [2]traffic.Epoch{first, first + epochCount - 1}
}

func (f *fleet) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		_ = json.NewEncoder(response).Encode(f.listActive()) // The caller reports a broken reply.
		return
	}
	var posts []post
	if err := json.NewDecoder(request.Body).Decode(&posts); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, received := range posts {
		received.receivedAt = time.Now()
		f.posts = append(f.posts, received)
	}
}

// listActive returns the last post with each set of labels, unless that is a resolution.
func (f *fleet) listActive() (active []post) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, received := range f.posts {
		active = slices.DeleteFunc(active, func(other post) bool { return maps.Equal(other.Labels, received.Labels) })
		if received.Annotations["resolution"] == "" {
			active = append(active, received)
		}
	}
	return active
}

// listFirings returns the first and the last post of each firing, in the order of the former.
func (f *fleet) listFirings() (first, last []post) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, received := range f.posts {
		index := slices.IndexFunc(first, func(other post) bool { return other.Annotations["id"] == received.Annotations["id"] })
		if index < 0 {
			first, last = append(first, received), append(last, received)
		} else {
			last[index] = received
		}
	}
	return first, last
}

// expectFirings compares every firing so far with texts such as "Fleet 443 late fallback_shard=1 cleared".
func (f *fleet) expectFirings(expected ...string) {
	f.t.Helper()
	var actual []string
	_, last := f.listFirings()
	for _, received := range last {
		text := received.Labels["alertname"] + " " + strings.TrimPrefix(received.Labels["group"]+"+"+received.Labels["key"], "+")
		if received.Labels["late"] != "" {
			text += " late"
		}
		if shard := received.Labels["fallback_shard"]; shard != "" {
			text += " fallback_shard=" + shard
		}
		actual = append(actual, strings.TrimSpace(text+" "+received.Annotations["resolution"]))
	}
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		f.t.Errorf("Alertmanager has received %q, expected %q", actual, expected)
	}
}

func newRule(name, region, edge string) alert.Rule {
	return alert.Rule{Name: name, Dimension: traffic.DstPort, Region: region, Edge: edge, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: threshold}}
}

// setRules returns once the rules have applied for a whole minute.
func (f *fleet) setRules(rules ...alert.Rule) {
	f.t.Helper()
	_, err := f.Admin().SetAlerts(f.t.Context(), alert.Config{Alertmanagers: []string{"http://" + alertmanagerAddress}, Rules: rules})
	testkit.RequireNoError(f.t, err)
	time.Sleep(time.Minute)
}

func (f *fleet) readState() alert.State {
	f.t.Helper()
	state, err := f.Admin().Alerts(f.t.Context())
	testkit.RequireNoError(f.t, err)
	return state
}

// expectLateErrors fails unless exactly the named rules have an error, and that is about late traffic.
func (f *fleet) expectLateErrors(names ...string) {
	f.t.Helper()
	state := f.readState()
	for _, rule := range state.Rules {
		actual, isExpected := state.Evaluations[rule.Name].Error, slices.Contains(names, rule.Name)
		if isExpected && !strings.Contains(actual, "too late") || !isExpected && actual != "" {
			f.t.Errorf("rule %s has the error %q, expected one about late traffic: %t", rule.Name, actual, isExpected)
		}
	}
}

func (f *fleet) takeBackup(shard int) testcluster.Backup {
	backup, err := f.Shards[shard][0].TakeBackup()
	testkit.RequireNoError(f.t, err)
	return backup
}

// recoverShard restores backup, activates it and confirms the roster.
func (f *fleet) recoverShard(backup testcluster.Backup) {
	testkit.RequireNoError(f.t, f.RestoreShard(backup))
	f.activateShard(backup.Shard)
}

// activateShard starts a restored shard, activates it and confirms the roster.
func (f *fleet) activateShard(shard int) {
	f.StartShard(shard)
	time.Sleep(5 * time.Second)
	testkit.RequireNoError(f.t, f.Activate(len(f.Shards)))
	_, err := f.Admin().ConfirmRosterWithOptions(f.t.Context(), api.ConfirmationOptions{IsNothingLost: true})
	testkit.RequireNoError(f.t, err)
}
