package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// stopTimeout is how long a child has between SIGTERM and SIGKILL.
const stopTimeout = 5 * time.Second

// Process is a child that can be stopped and started again. One goroutine at a time controls it.
type Process struct {
	Name      string
	Arguments []string
	// Environment lists NAME=VALUE pairs in addition to this process's.
	Environment []string
	// LogPath receives the output of every run.
	LogPath string
	// Prepare, if set, may change the command before each start.
	Prepare func(*exec.Cmd) error
	// OnExit, if set, is called for an exit that neither Stop, Kill nor ExpectExit preceded.
	OnExit func()

	command *exec.Cmd
	// exited is closed when the current run has ended and its output is written.
	exited         chan struct{}
	isExitExpected atomic.Bool
}

// Start does nothing if the process is running. The child ends when this process does.
func (p *Process) Start() error {
	if p.IsRunning() {
		return nil
	}
	log, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o666)
	if err != nil {
		return err
	}
	command := exec.Command(p.Arguments[0], p.Arguments[1:]...)
	command.Stdout = log
	command.Stderr = log
	command.Env = append(os.Environ(), p.Environment...)
	command.SysProcAttr = newChildAttributes()
	if p.Prepare != nil {
		if err := p.Prepare(command); err != nil {
			return errors.Join(err, log.Close())
		}
	}
	p.isExitExpected.Store(false)
	started := make(chan error)
	go func() {
		// The kernel sends the parent-death signal when the starting thread ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer log.Close()
		if err := command.Start(); err != nil {
			started <- fmt.Errorf("start %s: %w", p.Name, err)
			return
		}
		p.command = command
		p.exited = make(chan struct{})
		defer close(p.exited)
		started <- nil
		_ = command.Wait() // ProcessState holds the result
		if p.OnExit != nil && !p.isExitExpected.Load() {
			p.OnExit()
		}
	}()
	return <-started
}

// PID returns the process ID of the current or last run.
func (p *Process) PID() int { return p.command.Process.Pid }

// IsRunning reports whether the process has started and not exited.
func (p *Process) IsRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return p.command != nil
	}
}

// ExpectExit suppresses OnExit for the current run.
func (p *Process) ExpectExit() { p.isExitExpected.Store(true) }

// Signal does nothing if the process has exited.
func (p *Process) Signal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// WaitForExit reports whether the process exited within timeout.
func (p *Process) WaitForExit(timeout time.Duration) bool {
	select {
	case <-p.exited:
		return true
	case <-time.After(timeout):
		return false
	}
}

// crashPattern matches the lines with which the Go runtime states why it ends a process. The stacks of all goroutines follow them.
var crashPattern = regexp.MustCompile(`(?m)(^(panic|fatal error|runtime|runtime/cgo): .*\n)+`)

// DescribeExit returns the status of the last run, and the cause of its crash or else the end of its log.
func (p *Process) DescribeExit() error {
	const maxExcerptBytes = 1500
	log, _ := os.ReadFile(p.LogPath) // the exit is the error, with or without its log
	excerpt := log[max(0, len(log)-maxExcerptBytes):]
	if crashes := crashPattern.FindAllIndex(log, -1); crashes != nil {
		last := crashes[len(crashes)-1]
		excerpt = log[last[0]:min(last[1], last[0]+maxExcerptBytes)]
	}
	return fmt.Errorf("%s exited (%s): %s", p.Name, p.command.ProcessState, bytes.TrimSpace(excerpt))
}

// Kill sends SIGKILL to all of processes, and then waits for them.
func Kill(processes ...*Process) { endProcesses(syscall.SIGKILL, processes) }

// Stop is Kill with SIGTERM first.
func Stop(processes ...*Process) { endProcesses(syscall.SIGTERM, processes) }

func endProcesses(signal syscall.Signal, processes []*Process) {
	running := slices.DeleteFunc(slices.Clone(processes), func(p *Process) bool { return !p.IsRunning() })
	for _, p := range running {
		p.ExpectExit()
		p.Signal(signal)
	}
	deadline := time.Now().Add(stopTimeout)
	for _, p := range running {
		if !p.WaitForExit(time.Until(deadline)) {
			p.Signal(syscall.SIGKILL)
			<-p.exited
		}
	}
}
