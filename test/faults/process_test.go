//go:build linux

package faults

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// process is a coordinator or an edge host that can be killed and started again. One goroutine controls it.
type process struct {
	cluster *cluster
	name    string
	// arguments is the command line. child is nil for the sketchmon binary.
	arguments []string
	child     *childConfig
	// dataDirectory is a coordinator's data, or an edge host's spools. dataVersion counts the faults that altered it.
	dataDirectory string
	dataVersion   int

	command *exec.Cmd
	// exited is closed when the process has exited and its output is recorded.
	exited         chan struct{}
	isExitExpected atomic.Bool

	inputMutex sync.Mutex
	input      io.Writer
}

func (p *process) getSpoolName() string { return fmt.Sprintf("%s/%d", p.name, p.dataVersion) }

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return p.command != nil
	}
}

// start does nothing if the process is running. The test fails if the process exits by itself.
func (p *process) start() {
	if p.isRunning() {
		return
	}
	c := p.cluster
	logPath := filepath.Join(c.t.ArtifactDir(), p.name+".log")
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	c.requireNoError(err)
	command := exec.Command(p.arguments[0], p.arguments[1:]...)
	// The log passes through a pipe, so that limitFileSize does not affect it.
	command.Stderr, command.SysProcAttr = io.MultiWriter(log), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = append(os.Environ(), "GOMAXPROCS=4", "GORACE=halt_on_error=1")
	if p.child != nil {
		encoded, err := json.Marshal(p.child)
		c.requireNoError(err)
		command.Env = append(command.Env, childVariable+"="+string(encoded), binaryLogSetting)
	}
	input, err := command.StdinPipe()
	c.requireNoError(err)
	output, err := command.StdoutPipe()
	c.requireNoError(err)
	c.requireNoError(command.Start())
	p.isExitExpected.Store(false)
	p.command, p.exited = command, make(chan struct{})
	p.inputMutex.Lock()
	p.input = input
	p.inputMutex.Unlock()
	p.sendConditions()

	exited, spoolName := p.exited, p.getSpoolName()
	go func() {
		defer close(exited)
		defer log.Close()
		for decoder := json.NewDecoder(output); ; {
			event := edgeEvent{Spool: spoolName}
			if decoder.Decode(&event) != nil {
				break
			}
			c.record.addEvent(event)
		}
		if err := command.Wait(); !p.isExitExpected.Load() {
			text, _ := os.ReadFile(logPath) // the exit is reported with or without its log
			c.addViolation(promiseRecovery, "%s exited by itself (%v):\n%s", p.name, err, text[max(0, len(text)-1500):])
		}
	}()
}

func (p *process) sendConditions() {
	p.inputMutex.Lock()
	defer p.inputMutex.Unlock()
	if p.child != nil && p.input != nil {
		conditions, _ := p.cluster.environment.loadConditions()
		_ = json.NewEncoder(p.input).Encode(conditions) // a process that has exited gets them when it starts
	}
}

func (p *process) sendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // fails only if the process has exited
}

func startProcesses(processes ...*process) {
	for _, p := range processes {
		p.start()
	}
}

// killProcesses sends SIGKILL to all of processes before it waits for any.
func killProcesses(processes ...*process) {
	for _, p := range processes {
		if p.isRunning() {
			p.isExitExpected.Store(true)
			p.sendSignal(syscall.SIGKILL)
			defer func() { <-p.exited }()
		}
	}
}

// waitForExit reports whether the process exited within timeout.
func (p *process) waitForExit(timeout time.Duration) bool {
	select {
	case <-p.exited:
		return true
	case <-time.After(timeout):
		return false
	}
}

// limitFileSize makes every write of the process to a file fail at or past the offset limit.
func (p *process) limitFileSize(limit uint64) {
	if p.isRunning() {
		if err := unix.Prlimit(p.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: unix.RLIM_INFINITY}, nil); err != nil {
			p.cluster.logf("limit the file size of %s: %v", p.name, err)
		}
	}
}
