package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/pprof/profile"
	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/coordinator/phase"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// profiledEpochCount epochs are profiled up to the 90th percentile of the merge, and as many others whole.
	profiledEpochCount = 6
	// profileLeadTime is the time for a profile's request to open its connection.
	profileLeadTime = time.Second
	maxProcsMetric  = "go_sched_gomaxprocs_threads"
)

// MachineTime divides a machine's core-seconds in the first WindowSeconds of an epoch. They come from CPU profiles of its coordinators.
type MachineTime struct {
	Cores         float64 `json:"cores"`
	WindowSeconds float64 `json:"window_seconds"`
	Computing     float64 `json:"computing"`
	// Network is TLS and the system calls on sockets, and Disk the system calls on files.
	Network float64 `json:"network"`
	Disk    float64 `json:"disk"`
	// Waiting is the rest, in which a core was idle or ran another process.
	Waiting float64 `json:"waiting"`
}

// addSample adds seconds to the category of the first frame of sample, from the leaf, that has one.
func (m *MachineTime) addSample(sample *profile.Sample, seconds float64) {
	m.Waiting -= seconds
	for _, location := range sample.Location {
		for _, line := range location.Line {
			hasPrefix := func(prefix string) bool { return strings.HasPrefix(line.Function.Name, prefix) }
			if slices.ContainsFunc([]string{"net.", "crypto/tls.", "runtime.netpoll"}, hasPrefix) {
				m.Network += seconds
				return
			} else if slices.ContainsFunc([]string{"os.", "github.com/cockroachdb/pebble/v2/vfs.", "golang.org/x/sys/unix.F"}, hasPrefix) {
				m.Disk += seconds
				return
			}
		}
	}
	m.Computing += seconds
}

// profileEpochs profiles every coordinator for window after the next boundary and after each that follows it, or once if window
// is longer than an epoch. It writes the sum of each machine's profiles to ProfileDirectory, and returns the means by machine.
func (o *observer) profileEpochs(ctx context.Context, metrics *scraper, name string, window time.Duration) (map[string]*MachineTime, error) {
	first := traffic.EpochAt(time.Now().Add(profileLeadTime)) + 1
	windowCount, epochsPerWindow := profiledEpochCount, 1
	if window > traffic.EpochDuration {
		windowCount, epochsPerWindow = 1, profiledEpochCount
	}
	var mutex sync.Mutex
	profiles := map[string][]*profile.Profile{}
	group, groupContext := errgroup.WithContext(ctx)
	for _, profiled := range metrics.targets {
		group.Go(func() error {
			for epoch := first; epoch < first+traffic.Epoch(windowCount); epoch++ {
				parsed, err := metrics.fetchProfile(groupContext, profiled.url, fmt.Sprint("cpu&seconds=", window.Seconds()), epoch.Start())
				if err != nil {
					return err
				}
				mutex.Lock()
				profiles[profiled.machine] = append(profiles[profiled.machine], parsed)
				mutex.Unlock()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	machines := map[string]*MachineTime{}
	seconds := window.Seconds() / float64(epochsPerWindow)
	for scraped, values := range metrics.scrapeAll(ctx) {
		cores := max(values[maxProcsMetric], cmp.Or(machines[scraped.machine], &MachineTime{}).Cores)
		machines[scraped.machine] = &MachineTime{Cores: cores, WindowSeconds: seconds, Waiting: cores * seconds}
	}
	for machine, parts := range profiles {
		merged, err := o.writeProfile(machine, name, parts)
		if err != nil {
			return nil, err
		}
		for _, sample := range merged.Sample {
			machines[machine].addSample(sample, time.Duration(sample.Value[len(sample.Value)-1]).Seconds()/profiledEpochCount)
		}
	}
	return machines, nil
}

func (o *observer) writeProfile(machine, name string, parts []*profile.Profile) (*profile.Profile, error) {
	merged, err := profile.Merge(parts)
	if err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(o.ProfileDirectory, fmt.Sprintf("%s-%s.prof", filepath.Base(machine), name)))
	if err != nil {
		return nil, err
	}
	return merged, cmp.Or(merged.Write(file), file.Close())
}

// profileMachines runs after the measured epochs, so that profiling affects no other statistic.
func (o *observer) profileMachines(ctx context.Context, metrics *scraper, report *CheckReport) (err error) {
	burstSeconds := report.Phases[phase.Merge].P90Seconds
	burst := min(max(time.Duration(burstSeconds*float64(time.Second)), 10*time.Millisecond), traffic.EpochDuration-2*profileLeadTime)
	if report.BurstTime, err = o.profileEpochs(ctx, metrics, "burst", burst); err != nil {
		return err
	}
	if report.EpochTime, err = o.profileEpochs(ctx, metrics, "epoch", profiledEpochCount*traffic.EpochDuration); err != nil {
		return err
	}
	heaps := map[string][]*profile.Profile{}
	for _, profiled := range metrics.targets {
		parsed, err := metrics.fetchProfile(ctx, profiled.url, "heap", time.Time{})
		if err != nil {
			return err
		}
		heaps[profiled.machine] = append(heaps[profiled.machine], parsed)
	}
	for machine, parts := range heaps {
		if _, err := o.writeProfile(machine, "heap", parts); err != nil {
			return err
		}
	}
	return nil
}

// fetchProfile opens a connection, and at start requests the profile whose kind and further parameters are in kind.
func (s *scraper) fetchProfile(ctx context.Context, url, kind string, start time.Time) (*profile.Profile, error) {
	if err := sleepUntil(ctx, start.Add(-profileLeadTime)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*profiledEpochCount*traffic.EpochDuration)
	defer cancel()
	_, _ = s.get(ctx, url, "/healthz") // The next request reports a failure.
	if err := sleepUntil(ctx, start); err != nil {
		return nil, err
	}
	data, err := s.get(ctx, url, "/api/v1/profile?kind="+kind)
	if err != nil {
		return nil, fmt.Errorf("profile %s: %w", url, err)
	}
	return profile.ParseData(data)
}
