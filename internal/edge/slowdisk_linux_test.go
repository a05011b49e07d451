package edge

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// createSlowFile creates a pipe at path, whose reader gets the checksummed data only when respond is called.
// The tests take real time, since a system call stops the virtual clock.
func createSlowFile(t *testing.T, path string, data []byte) (respond func()) {
	testkit.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	return func() { testkit.RequireNoError(t, os.WriteFile(path, prependChecksum(data), 0o600)) }
}

func TestSlowReadOfTheConfigurationAppliesLate(t *testing.T) {
	t.Parallel()
	const storedSecret, leaderSecret = 1, 2
	newConfiguration := func(secret uint64) *ingestpb.Configuration {
		return &ingestpb.Configuration{Schemas: []*ingestpb.Schema{{HashSecret: secret}}}
	}
	data, err := proto.Marshal(newConfiguration(storedSecret))
	testkit.RequireNoError(t, err)
	directory := t.TempDir()
	respond := createSlowFile(t, filepath.Join(directory, configurationFileName), data)
	store := loadSchemaStore(directory, NewCustomerCache(directory), slog.New(slog.DiscardHandler))
	store.writeFile = func(string, []byte) error { return nil }
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { store.run(ctx, new(recordingLink), nil) })
	expectSecret := func(expected uint64) error {
		if schema, _ := store.selectSchema(0); schema.HashSecret != expected {
			return fmt.Errorf("the schema has the hash secret %d, expected %d", schema.HashSecret, expected)
		}
		return nil
	}
	respond()
	testkit.WaitUntil(t, func() error { return expectSecret(storedSecret) })

	store.replace(newConfiguration(leaderSecret))
	testkit.RequireNoError(t, store.applyStored(data))
	testkit.RequireNoError(t, expectSecret(leaderSecret))
}

func TestSlowReadOfThePlansAppliesLate(t *testing.T) {
	t.Parallel()
	const storedWeight, leaderWeight = 128, 256
	encodePlan := func(weight float64) []byte {
		plan := allocator.NewBuiltInPlan()
		plan.IsProvisional, plan.Weight = false, weight
		return plan.Encode(allocator.Version{Term: 1})
	}
	data, err := json.Marshal(controllerStates{{Plan: encodePlan(storedWeight)}})
	testkit.RequireNoError(t, err)
	own := controller.New()
	e := &edge{Config: Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, inputs: []directionInput{{controller: own}}}
	respond := createSlowFile(t, filepath.Join(e.DataDirectory, plansFileName), data)
	e.restorePlans()
	expectWeight := func(expected float64) error {
		e.controllerMutex.Lock()
		defer e.controllerMutex.Unlock()
		plan, _, err := allocator.DecodePlan(own.ExportState().Plan)
		if err == nil && plan.Weight != expected {
			return fmt.Errorf("the plan has the weight %g, expected %g", plan.Weight, expected)
		}
		return err
	}
	respond()
	testkit.WaitUntil(t, func() error { return expectWeight(storedWeight) })

	testkit.RequireNoError(t, own.ApplyPlan(encodePlan(leaderWeight)))
	e.applyStoredPlans(data, nil)
	testkit.RequireNoError(t, expectWeight(leaderWeight))
}
