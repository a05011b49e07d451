package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/meter"
	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	maxFrameBytes = 1514
	// stepCount is the number of the edge's load observations in an epoch.
	stepCount = 20
	// The rates that the allocator gives in the steady scenario.
	hotWeight, hotQuantum     = 53, 477
	quietWeight, quietQuantum = 10, 22
	summaryByteLimit          = 128 << 10
)

// edgeRun plays 3 M packets/s to each of an edge's workers, as fast as they can count
// them. It makes the calls of collector.Worker.ObserveFrames and of the edge's epoch loop.
type edgeRun struct {
	frames          [][]byte
	batchLength     int
	weight, quantum float64

	settings meter.Settings
	input    *meter.LiveMeter
	workers  []*meter.Worker
	// now is the virtual time, and position the index of the next frame.
	now      time.Time
	position int
}

func (e edgeRun) start(kind traffic.SketchKind, workerCount int) (*edgeRun, error) {
	customers, err := buildCustomers()
	e.settings = meter.Settings{
		Probability: 1 / e.weight, Customers: customers,
		Schema: sketch.Schema{Kind: kind, Dimensions: traffic.DefaultDimensions(), CustomerMapDigest: customers.Digest()},
	}
	e.now = e.settings.Epoch.Start()
	e.input = meter.NewLive(maxFrameBytes, func() time.Time {
		runtime.KeepAlive(time.Now()) // A worker pays for the real clock.
		return e.now
	})
	for range workerCount {
		e.workers = append(e.workers, e.input.NewWorker())
	}
	e.input.Schedule(e.settings)
	return &e, err
}

// runEpoch counts and seals an epoch, and returns the wall time that the workers took.
func (e *edgeRun) runEpoch() (countingTime time.Duration, err error) {
	const stepLength = streamLength / stepCount
	epoch := e.settings.Epoch
	e.settings.Epoch++
	e.input.Schedule(e.settings)
	for range stepCount {
		e.input.PacketCount()
		start := time.Now()
		var group sync.WaitGroup
		for i, worker := range e.workers[1:] {
			group.Go(func() { e.play(worker, e.position+(i+1)*len(e.frames)/len(e.workers), stepLength) })
		}
		e.play(e.workers[0], e.position, stepLength)
		group.Wait()
		countingTime += time.Since(start)
		e.position, e.now = e.position+stepLength, e.now.Add(traffic.EpochDuration/stepCount)
	}
	measurement := e.input.Collect(epoch)
	options := summary.Options{Schema: measurement.Schema, Quantum: e.quantum, ByteLimit: summaryByteLimit}
	summary.Seal(options, measurement, rand.New(rand.NewChaCha8([32]byte{byte(epoch)})))
	if expected := uint64(len(e.workers)) * streamLength; measurement.PacketCount != expected || measurement.Missing != "" {
		err = fmt.Errorf("counted %d packets with missing reason %q, expected %d", measurement.PacketCount, measurement.Missing, expected)
	}
	return countingTime, err
}

func (e *edgeRun) play(worker *meter.Worker, position, packetCount int) {
	for packetCount > 0 {
		frames := e.frames[position%len(e.frames):]
		frames = frames[:min(len(frames), packetCount)]
		for batch := range slices.Chunk(frames, e.batchLength) {
			e.input.Begin(worker).RecordFrames(batch)
			worker.End()
		}
		position, packetCount = position+len(frames), packetCount-len(frames)
	}
}

// measureCoreShare runs an epoch, and returns its CPU time as a percentage of its duration.
func (e *edgeRun) measureCoreShare() (result, error) {
	start := readCPUTime()
	_, err := e.runEpoch()
	return result{cost: 100 * float64(readCPUTime()-start) / float64(traffic.EpochDuration)}, err
}

func runHotEdge() error {
	frames := buildFrames(frameCount, drawSteadySource)
	var contenders []contender
	for _, batchLength := range []int{256, 64, 32} {
		run, err := edgeRun{frames: frames, batchLength: batchLength, weight: hotWeight, quantum: hotQuantum}.start(traffic.SketchKeyed, 1)
		if err != nil {
			return err
		}
		contenders = append(contenders, contender{fmt.Sprintf("batches of %d", batchLength), run.measureCoreShare})
	}
	return compare(fmt.Sprintf("Raw frames at 3 M packets/s and 1/%d, sealing included", hotWeight), "% of a core", contenders...)
}

func runFlood() error {
	frames := buildFrames(frameCount, (*rand.Rand).Uint32)
	for _, weight := range []float64{quietWeight, 3, 1} {
		debug.FreeOSMemory()
		baseline := readLiveHeapBytes()
		run, err := edgeRun{frames: frames, batchLength: 64, weight: weight, quantum: quietQuantum}.start(traffic.SketchKeyed, 1)
		if err != nil {
			return err
		}
		title := fmt.Sprintf("Random sources at 3 M packets/s and 1/%g, sealing included", weight)
		if err := compare(title, "% of a core", contender{"batches of 64", run.measureCoreShare}); err != nil {
			return err
		}
		fmt.Printf("live heap: %d MiB\n", (readLiveHeapBytes()-baseline)>>20)
		runtime.KeepAlive(run)
	}
	return nil
}

func readLiveHeapBytes() uint64 {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func runWorkers() error {
	frames := buildFrames(frameCount, drawSteadySource)
	var contenders []contender
	for _, workerCount := range []int{1, 2, 4, 8} {
		run, err := edgeRun{frames: frames, batchLength: 64, weight: hotWeight, quantum: hotQuantum}.start(traffic.SketchKeyed, workerCount)
		if err != nil {
			return err
		}
		contenders = append(contenders, contender{fmt.Sprintf("%d workers", workerCount), func() (result, error) {
			countingTime, err := run.runEpoch()
			return result{cost: float64(countingTime) / streamLength}, err
		}})
	}
	return compare("Workers with equal loads; a ratio of 1 is linear scaling", "wall ns/packet/worker", contenders...)
}
