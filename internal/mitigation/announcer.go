package mitigation

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/rivermark/sketchmon/internal/atomicfile"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	pollInterval = 500 * time.Millisecond
	// lockTimeout lets a predecessor exit.
	lockTimeout = 3 * time.Second
)

// Config is the dependencies of Run.
type Config struct {
	Policy
	ReadAlerts func(context.Context) (alert.State, error)
	// StatePath is the file from which a successor withdraws the routes. Without one, Run is a dry run, and writes each command as a comment.
	StatePath string
	// Commands is read by ExaBGP. Replies, unless nil, is written by it, and its end ends Run.
	Commands io.Writer
	Replies  io.Reader
	Logger   *slog.Logger
}

// storedState is the content of Config.StatePath.
type storedState struct {
	Holds map[string]hold `json:"holds"`
	// Routes has every route that ExaBGP may have. A route is stored before its announcement, and until after its withdrawal.
	Routes []string `json:"routes"`
}

type announcer struct {
	Config
	table
	// announced is the routes that ExaBGP has, and stored the content of the file.
	announced map[string]bool
	stored    []byte
}

// Run announces and withdraws routes until ctx ends, and then withdraws them all. No call of ReadAlerts delays a withdrawal.
func Run(ctx context.Context, config Config) (err error) {
	a := &announcer{Config: config, table: table{policy: config.Policy, holds: map[string]hold{}}}
	if err := config.Validate(); err != nil {
		return err
	}
	if config.StatePath != "" {
		lock := flock.New(config.StatePath + ".lock")
		lockContext, cancel := context.WithTimeout(ctx, lockTimeout)
		defer cancel()
		if _, err := lock.TryLockContext(lockContext, pollInterval/10); err != nil {
			return fmt.Errorf("lock %s, which only one announcer can use: %w", config.StatePath, err)
		}
		defer lock.Close()
		if err := a.loadState(); err != nil {
			return err
		}
	}
	// The file keeps the holds, so a successor announces them again.
	defer func() { err = errors.Join(err, a.writeCommands(listCommands(a.announced, nil))) }()
	if err := a.resumeRoutes(time.Now()); err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if config.Replies != nil {
		go a.readReplies(cancel)
	}
	states := make(chan alert.State)
	group.Go(func() { a.pollAlerts(ctx, states) })
	var refusals []string
	for ticks := time.Tick(pollInterval); err == nil; err = a.updateRoutes(time.Now()) {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		case state := <-states:
			logged := refusals
			refusals = slices.Compact(slices.Sorted(slices.Values(a.applyAlerts(state, time.Now()))))
			for _, refusal := range refusals {
				if _, isLogged := slices.BinarySearch(logged, refusal); !isLogged {
					a.Logger.Warn("a route is not announced", "reason", refusal)
				}
			}
		}
	}
	return err
}

func (a *announcer) pollAlerts(ctx context.Context, states chan<- alert.State) {
	for hasFailed := false; ctx.Err() == nil; wait.Sleep(ctx, pollInterval) {
		state, err := a.ReadAlerts(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			a.Logger.Error("cannot read the alerts, so no route is added or renewed", "error", err)
		} else if err == nil && hasFailed {
			a.Logger.Info("the alerts can be read again")
		}
		if hasFailed = err != nil; !hasFailed {
			select {
			case states <- state:
			case <-ctx.Done():
			}
		}
	}
}

// readReplies keeps ExaBGP from blocking on its pipe, and calls stop once that is closed.
func (a *announcer) readReplies(stop func()) {
	defer stop()
	for reader := bufio.NewReader(a.Replies); ; {
		line, err := reader.ReadString('\n')
		if err != nil {
			return
		}
		if strings.TrimSpace(line) == "error" {
			a.Logger.Error("ExaBGP has refused a command; see its log, and check that a neighbor lists this process under api")
		}
	}
}

func (a *announcer) loadState() error {
	data, err := os.ReadFile(a.StatePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var stored storedState
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil {
		return fmt.Errorf("read the announced routes in %s: %w; to start without them, delete the file and restart ExaBGP", a.StatePath, err)
	}
	maps.Copy(a.holds, stored.Holds)
	a.announced = map[string]bool{}
	for _, text := range stored.Routes {
		a.announced[text] = true
	}
	return nil
}

// resumeRoutes announces the routes of a predecessor again, since ExaBGP may have restarted too, and withdraws those that have ended.
func (a *announcer) resumeRoutes(now time.Time) error {
	a.dropHolds(now)
	current := a.collectRoutes(now)
	if err := a.writeCommands(slices.DeleteFunc(listCommands(a.announced, current), func(command string) bool { return !strings.HasPrefix(command, "withdraw") })); err != nil {
		return err
	}
	inherited := a.announced
	a.announced = nil
	err := a.updateRoutes(now)
	if err != nil {
		a.announced = inherited
	}
	return err
}

// updateRoutes gives ExaBGP the routes that the table has now.
func (a *announcer) updateRoutes(now time.Time) error {
	a.dropHolds(now)
	current, possible := a.collectRoutes(now), map[string]bool{}
	maps.Copy(possible, a.announced)
	maps.Copy(possible, current)
	if err := a.storeState(possible); err != nil {
		return err
	}
	commands := listCommands(a.announced, current)
	a.announced = current
	return a.writeCommands(commands)
}

func (a *announcer) storeState(routes map[string]bool) error {
	data, err := json.Marshal(storedState{Holds: a.holds, Routes: slices.Sorted(maps.Keys(routes))})
	if err != nil || a.StatePath == "" || bytes.Equal(data, a.stored) {
		return err
	}
	if err := atomicfile.WriteFile(a.StatePath, data, 0o600); err != nil {
		return fmt.Errorf("store the announced routes: %w", err)
	}
	a.stored = data
	return nil
}

// writeCommands writes each line by itself, so that a pipe never has a part of one.
func (a *announcer) writeCommands(commands []string) error {
	for _, command := range commands {
		if a.StatePath == "" {
			command = "# " + command
		} else {
			a.Logger.Info(command)
		}
		if _, err := fmt.Fprintln(a.Commands, command); err != nil {
			return err
		}
	}
	return nil
}
