package mitigation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/wait"
)

const pollInterval = 500 * time.Millisecond

// Config is the dependencies of Run.
type Config struct {
	Policy
	ReadAlerts func(context.Context) (alert.State, error)
	// StatePath is the file from which a successor withdraws the routes. Only a dry run can do without.
	StatePath string
	// IsDryRun writes each command as a comment. Under ExaBGP, it first withdraws the routes that a predecessor has left.
	IsDryRun bool
	// Commands is read by ExaBGP. Replies, unless nil, is written by it, and its end ends Run.
	Commands io.Writer
	Replies  io.Reader
	Logger   *slog.Logger
}

type announcer struct {
	Config
	table
	link *exabgpLink
	// file is nil in a dry run.
	file *stateFile
	// routes has each route that ExaBGP may have, and whether it has acknowledged the announcement.
	routes map[string]bool
	// refusedCommand is the last that was logged as refused.
	refusedCommand string
}

// Run announces and withdraws routes until ctx ends, and then withdraws them all. Neither ReadAlerts nor the disk delays a withdrawal.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.Validate(); err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	link := newLink(config.Commands, config.Replies, config.Logger, cancel)
	a := newAnnouncer(config, link)
	if config.IsDryRun {
		if err := newAnnouncer(config, link).withdrawStoredRoutes(ctx); err != nil {
			a.Logger.Error("the routes in the state file may remain", "error", err)
		}
		a.link = newLink(config.Commands, nil, config.Logger, nil)
	} else {
		if err := a.openState(ctx); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, a.file.close()) }()
	}
	// The file keeps the holds, so a successor announces them again.
	defer func() { err = errors.Join(err, a.withdrawAllRoutes()) }()
	states := make(chan alert.State)
	group.Go(func() { a.pollAlerts(ctx, states) })
	var refusals []string
	for ticks := time.Tick(pollInterval); ; {
		if err := a.updateRoutes(ctx, time.Now()); err != nil && ctx.Err() == nil {
			return err
		}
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
}

func newAnnouncer(config Config, link *exabgpLink) *announcer {
	return &announcer{Config: config, table: table{policy: config.Policy, holds: map[string]hold{}}, link: link, routes: map[string]bool{}}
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

// openState takes over the routes of a predecessor. They count as unacknowledged, since ExaBGP may have restarted too.
func (a *announcer) openState(ctx context.Context) (err error) {
	if a.file, err = lockStateFile(ctx, a.StatePath, a.Logger); err != nil {
		return err
	}
	stored, err := readState(a.StatePath)
	if err != nil {
		return errors.Join(err, a.file.close())
	}
	maps.Copy(a.holds, stored.Holds)
	for _, text := range stored.Routes {
		a.routes[text] = false
	}
	return nil
}

// withdrawStoredRoutes ends the routes and holds of a predecessor, which ExaBGP no longer reads once a reload has ended it.
func (a *announcer) withdrawStoredRoutes(ctx context.Context) error {
	if a.StatePath == "" || a.Replies == nil {
		return nil
	}
	if stored, err := readState(a.StatePath); err != nil || len(stored.Routes) == 0 {
		return err
	}
	if err := a.openState(ctx); err != nil {
		return err
	}
	err := a.withdrawAllRoutes()
	if err == nil {
		err = a.file.storeState(nil, nil)
	}
	return errors.Join(err, a.file.close())
}

// withdrawAllRoutes gives each command stopTimeout.
func (a *announcer) withdrawAllRoutes() error {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_, err := a.sendCommands(ctx, listCommands(a.routes, nil))
	// The routers drop the routes with the session of an ExaBGP that has ended.
	if len(a.routes) == 0 || errors.Is(err, errClosed) {
		return nil
	}
	return fmt.Errorf("%d routes are not withdrawn: %w; unless ExaBGP is stopping or starts another announcer, restart it to end them", len(a.routes), cmp.Or(err, errRefused))
}

// updateRoutes gives ExaBGP the routes that the table has now. It withdraws first, and announces only what the file has.
func (a *announcer) updateRoutes(ctx context.Context, now time.Time) error {
	a.dropHolds(now)
	current := a.collectRoutes(now)
	isWithdrawn, err := a.sendCommands(ctx, slices.DeleteFunc(listCommands(a.routes, current), func(c command) bool { return c.verb != withdrawVerb }))
	if err != nil {
		return err
	}
	if a.file != nil {
		possible := maps.Clone(current)
		for text := range a.routes {
			possible[text] = true
		}
		if err := a.file.storeState(a.holds, possible); err != nil {
			return err
		}
	}
	commands := listCommands(a.routes, current)
	if !isWithdrawn || a.file != nil && slices.ContainsFunc(commands, func(c command) bool { return !a.file.durableRoutes[c.route] }) {
		return nil
	}
	_, err = a.sendCommands(ctx, commands)
	return err
}

// sendCommands reports whether ExaBGP has applied them all. After a refusal it sends only those of the same kind, since the later kinds depend on it.
func (a *announcer) sendCommands(ctx context.Context, commands []command) (isApplied bool, _ error) {
	var refused *command
	for _, c := range commands {
		if refused != nil && (c.verb != refused.verb || c.action != refused.action) {
			break
		}
		if err := ctx.Err(); err != nil && c.verb == announceVerb {
			return false, err
		}
		text := c.String()
		if a.file == nil {
			text = "# " + text
		}
		_, wasKnown := a.routes[c.route]
		a.routes[c.route] = false
		switch err := a.link.sendCommand(ctx, text); {
		case errors.Is(err, errRefused):
			if refused == nil && text != a.refusedCommand {
				a.Logger.Error(err.Error(), "command", text)
				a.refusedCommand = text
			}
			if refused = &c; !wasKnown {
				delete(a.routes, c.route)
			}
			continue
		case err != nil:
			return false, err
		case c.verb == announceVerb:
			a.routes[c.route] = true
		default:
			delete(a.routes, c.route)
		}
		if a.file != nil {
			a.Logger.Info(text)
		}
	}
	return refused == nil, nil
}
