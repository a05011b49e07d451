// Package replay loads a cluster with summaries that were sealed once, in a simulation. A replayed edge
// has a real edge's credential and connections, but counts no packet, and ignores plans and pulls.
package replay

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rivermark/sketchmon/internal/atomicfile"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/policy"
	"github.com/rivermark/sketchmon/internal/lab/sim"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Options selects the summaries of a replay.
type Options struct {
	Spec  workload.Spec
	Cycle workload.Cycle
	// Path, if not empty, is the file that holds the summaries between runs and for other processes.
	Path string
	// HasRelays also selects the bundles of each site. Those omit the UnreachableEdgeCount edges of workload.IsUnreachable.
	HasRelays            bool
	UnreachableEdgeCount int
}

// preparedEdge is what one edge sends.
type preparedEdge struct {
	// summaries and bundles are indexed as the cycle. bundles is empty without relays, and has nil if the edge is in none.
	summaries [][]byte
	bundles   []*preparedBundle
	// sealDuration is the least of the cycle's epochs, which omits most preemptions of the simulation.
	sealDuration time.Duration
}

// Set holds the prepared summaries of some edges.
type Set struct {
	cycle workload.Cycle
	// edges is by the workload's edge index.
	edges map[int]preparedEdge
}

// describe returns the first line of a file. The line has everything that the summaries depend on, except the program.
func (o Options) describe(w *workload.Workload) string {
	digest := xxhash.New()
	for _, edge := range w.Edges {
		fmt.Fprintln(digest, edge.Name, edge.Region)
	}
	return fmt.Sprintf("sketchmon replay 1: %s, seed %d, %d edges in %d regions (%x), %d customers, %d directions, %d epochs from epoch %d\n",
		cmp.Or(o.Spec.Scenario, filepath.Base(o.Spec.TracePath)), o.Spec.Seed, len(w.Edges),
		len(w.ListRegions()), digest.Sum64(), len(w.Customers), len(w.ListDirections()), o.Cycle.EpochCount, o.Cycle.FirstEpoch)
}

// simulateEdges runs w under the default contract until the cycle's last epoch, and returns its edges by index, and the bundles.
func (o Options) simulateEdges(ctx context.Context, w *workload.Workload) ([]preparedEdge, []*preparedBundle, error) {
	if _, err := w.Repeat(o.Cycle); err != nil {
		return nil, nil, err
	}
	edges := make([]preparedEdge, len(w.Edges))
	sealDurations := make([][]time.Duration, len(edges))
	for index := range edges {
		edges[index].summaries, sealDurations[index] = make([][]byte, o.Cycle.EpochCount), make([]time.Duration, o.Cycle.EpochCount)
	}
	var bundlesMutex sync.Mutex
	var bundles []*preparedBundle
	config := sim.Config{
		Workload: w, EpochCount: o.Cycle.FirstEpoch + o.Cycle.EpochCount, Contract: contract.Default(),
		Policy: policy.Coordinated, Sketch: traffic.DefaultSketch, Seed: o.Spec.Seed, SkipsCheck: true,
		OnSummary: func(epoch, index int, encoded []byte) {
			if epoch >= o.Cycle.FirstEpoch {
				edges[index].summaries[epoch-o.Cycle.FirstEpoch] = encoded
			}
		},
		OnSeal: func(epoch, index int, duration time.Duration) {
			if epoch >= o.Cycle.FirstEpoch {
				sealDurations[index][epoch-o.Cycle.FirstEpoch] += duration
			}
		},
		OnBundle: func(epoch int, edgeIndexes []int, sealed bundle.Bundle, duration time.Duration) {
			if epoch >= o.Cycle.FirstEpoch {
				// A record aliases its feed, which is many times as long.
				prepared := &preparedBundle{bundle.Bundle{Tables: sealed.Tables}, epoch - o.Cycle.FirstEpoch, edgeIndexes, duration}
				for _, record := range sealed.Records {
					prepared.Records = append(prepared.Records, slices.Clone(record))
				}
				bundlesMutex.Lock()
				defer bundlesMutex.Unlock()
				bundles = append(bundles, prepared)
			}
		},
	}
	if o.HasRelays {
		config.MinRelayEdgeCount = workload.MinRelayEdgeCount
		config.SkipsRelay = func(index int) bool { return w.IsUnreachable(index, o.UnreachableEdgeCount) }
	}
	simulation, err := sim.New(config)
	if err == nil {
		_, err = simulation.Run(ctx)
	}
	for index := range edges {
		edges[index].sealDuration = slices.Min(sealDurations[index])
	}
	return edges, bundles, err
}

// Prepare writes the file at options.Path, unless that already holds the summaries of w. It refuses to replace another file.
//
// After the line of describe, each edge has its seal's nanoseconds, and the length and the bytes of each summary. Numbers are uvarints.
// With relays, writeBundles adds the rest. Such a file also serves a replay without relays.
func Prepare(ctx context.Context, w *workload.Workload, options Options) error {
	if _, err := options.readFile(w, nil); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := atomicfile.Create(options.Path, 0o644)
	if err != nil {
		return fmt.Errorf("create the replay file %s: %w", options.Path, err)
	}
	defer file.Discard()
	edges, bundles, err := options.simulateEdges(ctx, w)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file) // It retains its first error for Flush.
	_, _ = writer.WriteString(options.describe(w))
	for _, edge := range edges {
		record := binary.AppendUvarint(nil, uint64(edge.sealDuration))
		for _, encoded := range edge.summaries {
			record = append(binary.AppendUvarint(record, uint64(len(encoded))), encoded...)
		}
		_, _ = writer.Write(record)
	}
	if options.HasRelays {
		writeBundles(writer, options.UnreachableEdgeCount, bundles)
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return file.Commit()
}

// Load returns the summaries of the edges at edgeIndexes, from the file at options.Path, or else from a simulation of w.
func Load(ctx context.Context, w *workload.Workload, options Options, edgeIndexes []int) (*Set, error) {
	if options.Path != "" {
		return options.readFile(w, edgeIndexes)
	}
	edges, bundles, err := options.simulateEdges(ctx, w)
	if err != nil {
		return nil, err
	}
	set := &Set{options.Cycle, map[int]preparedEdge{}}
	for _, index := range edgeIndexes {
		set.edges[index] = edges[index]
	}
	if options.HasRelays {
		set.addBundles(edgeIndexes, bundles)
	}
	return set, nil
}

// addBundles gives each of the edges at edgeIndexes, which ascend, those of bundles that have it.
func (s *Set) addBundles(edgeIndexes []int, bundles []*preparedBundle) {
	for _, index := range edgeIndexes {
		edge := s.edges[index]
		edge.bundles = make([]*preparedBundle, s.cycle.EpochCount)
		s.edges[index] = edge
	}
	for _, b := range bundles {
		for _, index := range b.edgeIndexes {
			if isSelected(edgeIndexes, index) {
				s.edges[index].bundles[b.cycleIndex] = b
			}
		}
	}
}

// ListSealSeconds returns the time of each edge's seal from the file at options.Path, and nil without a path.
func ListSealSeconds(w *workload.Workload, options Options) (seconds []float64, _ error) {
	if options.Path == "" {
		return nil, nil
	}
	set, err := options.readFile(w, nil)
	if err != nil {
		return nil, err
	}
	for _, edge := range set.edges {
		seconds = append(seconds, edge.sealDuration.Seconds())
	}
	return seconds, nil
}

// readFile returns all edges, with the summaries of those at edgeIndexes, which ascend.
func (o Options) readFile(w *workload.Workload, edgeIndexes []int) (*Set, error) {
	file, err := os.Open(o.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	if actual, _ := reader.ReadSlice('\n'); string(actual) != o.describe(w) {
		return nil, fmt.Errorf("the replay file %s starts with %.200q, expected %q", o.Path, bytes.TrimSpace(actual), o.describe(w))
	}
	set := &Set{o.Cycle, map[int]preparedEdge{}}
	for index := range w.Edges {
		edge, err := readEdge(reader, o.Cycle.EpochCount, isSelected(edgeIndexes, index))
		if err != nil {
			return nil, fmt.Errorf("read edge %s of the replay file %s: %w", w.Edges[index].Name, o.Path, err)
		}
		set.edges[index] = edge
	}
	if o.HasRelays {
		bundles, err := o.readBundles(reader, edgeIndexes)
		if err != nil {
			return nil, fmt.Errorf("read the replay file %s: %w", o.Path, err)
		}
		set.addBundles(edgeIndexes, bundles)
	}
	return set, nil
}

// readEdge skips the summaries unless isSelected.
func readEdge(reader *bufio.Reader, epochCount int, isSelected bool) (edge preparedEdge, err error) {
	nanoseconds, err := binary.ReadUvarint(reader)
	edge.sealDuration = time.Duration(nanoseconds)
	for index := 0; index < epochCount && err == nil; index++ {
		var length uint64
		switch length, err = binary.ReadUvarint(reader); {
		case err != nil:
		case length > maxMessageBytes:
			err = fmt.Errorf("a summary has %d bytes, expected at most %d", length, maxMessageBytes)
		case isSelected:
			edge.summaries = append(edge.summaries, make([]byte, length))
			_, err = io.ReadFull(reader, edge.summaries[index])
		default:
			_, err = reader.Discard(int(length))
		}
	}
	return edge, err
}
