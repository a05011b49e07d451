package main

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/testkit"
)

const runMainVariable = "SKETCHMON_TEST_RUN_MAIN"

func TestFailedCommandExitsWhileItsLogPipeIsFull(t *testing.T) {
	if os.Getenv(runMainVariable) != "" {
		os.Args = []string{"sketchmon", "coordinator", "--unknown-flag"}
		main()
	}
	reader, writer, err := os.Pipe()
	testkit.RequireNoError(t, err)
	defer reader.Close()
	defer writer.Close()
	capacityBytes, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	testkit.RequireNoError(t, err)
	_, err = writer.Write(make([]byte, capacityBytes))
	testkit.RequireNoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env, command.Stderr = append(os.Environ(), runMainVariable+"=1"), writer
	if err := command.Run(); command.ProcessState.ExitCode() != 1 {
		t.Errorf("the command has ended with %v, expected the exit code 1", err)
	}
}
