package edge

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"reflect"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// plansFileName holds the controllerStates, so that an edge keeps its budgets if it restarts while no coordinator answers.
	plansFileName = "plans"
	// After planWriteBurst writes of that file, there is at most one in each epoch.
	planWriteBurst = 3
)

type controllerStates [traffic.DirectionCount]controller.State

// restorePlans gives the controllers the stored states. On a slow disk they follow the built-in plan until then.
func (e *edge) restorePlans() {
	loadChecksummedFile(filepath.Join(e.DataDirectory, plansFileName), e.applyStoredPlans)
}

// applyStoredPlans takes the result of reading plansFileName. It skips a controller that has a coordinator's plan.
func (e *edge) applyStoredPlans(data []byte, err error) {
	var states controllerStates
	if err == nil {
		err = json.Unmarshal(data, &states)
	}
	e.controllerMutex.Lock()
	defer e.controllerMutex.Unlock()
	for _, input := range e.inputs {
		if e.Amender == nil {
			states[input.direction].ExporterRate = 0 // The input has no exporters, unlike that of an earlier run.
		}
		if err == nil && input.controller.ExportState().Plan == nil {
			err = input.controller.RestoreState(states[input.direction])
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		e.Logger.Warn("the stored plans are unreadable; following the built-in plan until a coordinator sends one", "error", err)
	}
}

// storePlans writes the controllers' states after each signal on e.planChanges if they have changed, and last when ctx ends.
func (e *edge) storePlans(ctx context.Context) {
	var stored controllerStates
	file := pageFile{path: filepath.Join(e.DataDirectory, plansFileName)}
	defer file.close()
	writes := rate.NewLimiter(rate.Every(traffic.EpochDuration), planWriteBurst)
	failureLog := rate.Sometimes{Interval: time.Minute}
	for isLast := false; !isLast; {
		select {
		case <-ctx.Done():
			isLast = true
		case <-e.planChanges:
		}
		var states controllerStates
		e.controllerMutex.Lock()
		for _, input := range e.inputs {
			states[input.direction] = input.controller.ExportState()
		}
		e.controllerMutex.Unlock()
		if reflect.DeepEqual(states, stored) {
			continue
		}
		data, err := json.Marshal(states)
		if err == nil {
			err = file.writeJSON(data)
		}
		if err == nil {
			stored = states
		} else {
			failureLog.Do(func() { e.Logger.Warn("store the plans", "error", err) })
		}
		wait.Sleep(ctx, writes.Reserve().Delay())
	}
}

// listPeakLoads returns the loads at which the controllers keep their budgets, whatever a plan states.
func (e *edge) listPeakLoads() (loads []*ingestpb.PeakLoad) {
	e.controllerMutex.Lock()
	defer e.controllerMutex.Unlock()
	for _, input := range e.inputs {
		for _, peak := range input.controller.ListPeaks() {
			loads = append(loads, &ingestpb.PeakLoad{IsEgress: input.direction == traffic.Egress, Epoch: int64(peak.Epoch), PacketCount: uint64(peak.Load)})
		}
	}
	return loads
}

// listUnplannedDirections returns the directions that lack a coordinator's plan for their load.
func (e *edge) listUnplannedDirections() (directions []traffic.Direction) {
	e.controllerMutex.Lock()
	defer e.controllerMutex.Unlock()
	for _, input := range e.inputs {
		if input.controller.IsLoadRequested() {
			directions = append(directions, input.direction)
		}
	}
	return directions
}
