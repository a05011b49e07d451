// Package dataset simulates the summaries of a fleet once, for benchmarks that replay them.
package dataset

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/policy"
	"github.com/rivermark/sketchmon/internal/lab/sim"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// settlingEpochCount epochs are simulated before those of a dataset, so that the rates have settled.
const settlingEpochCount = 5

// Dataset holds the summaries of a simulated fleet.
type Dataset struct {
	Edges  []traffic.Edge
	Schema sketch.Schema
	// Epochs has the encoded summaries of each epoch, indexed like Edges.
	Epochs [][][]byte
}

// Load reads the dataset of a scenario from directory. If it is not there, Load simulates it and writes it there.
func Load(directory string, spec workload.Spec, epochCount int) (d *Dataset, err error) {
	name := fmt.Sprintf("sketchmon-%s-%d-%d-%d-%d-%d-%t.gob", spec.Scenario, spec.EdgeCount, spec.RegionCount, spec.CustomerCount, epochCount, spec.Seed, spec.HasEgress)
	path := filepath.Join(directory, name)
	data, err := os.ReadFile(path)
	if err == nil {
		return d, gob.NewDecoder(bytes.NewReader(data)).Decode(&d)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if d, err = simulateDataset(spec, epochCount); err != nil {
		return nil, err
	}
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(d); err != nil {
		return nil, err
	}
	return d, os.WriteFile(path, buffer.Bytes(), 0o600)
}

func simulateDataset(spec workload.Spec, epochCount int) (*Dataset, error) {
	load, err := workload.Load(spec)
	if err != nil {
		return nil, err
	}
	d := &Dataset{Edges: load.Edges, Epochs: make([][][]byte, epochCount)}
	for index := range d.Epochs {
		d.Epochs[index] = make([][]byte, len(load.Edges))
	}
	config := sim.Config{
		Workload: load, EpochCount: settlingEpochCount + epochCount, Contract: contract.Default(), Policy: policy.Coordinated,
		Sketch: traffic.DefaultSketch, Seed: spec.Seed, SkipsCheck: true,
		OnSummary: func(epoch, index int, encoded []byte) { d.Epochs[epoch%epochCount][index] = encoded },
	}
	config.Contract.Watches = load.Watches
	customers, err := load.BuildCustomerMap()
	if err != nil {
		return nil, err
	}
	d.Schema = sketch.Schema{Kind: config.Sketch, Dimensions: traffic.DefaultDimensions(), CustomerMapDigest: customers.Digest()}
	simulation, err := sim.New(config)
	if err != nil {
		return nil, err
	}
	_, err = simulation.Run(context.Background())
	return d, err
}
