package mitigation

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"
)

const (
	// stopTimeout is how long a command may wait once the announcer is stopping. ExaBGP reads nothing after it has signaled a process.
	stopTimeout = 2 * time.Second
	// warningDelay is how long ExaBGP or the disk may take before that is logged.
	warningDelay = 10 * time.Second
	// ExaBGP answers versionCommand with a line that begins with versionReply, and each command with doneReply or errorReply.
	versionCommand, versionReply, doneReply, errorReply = "version", "exabgp ", "done", "error"
)

var (
	errRefused = errors.New("ExaBGP has refused the command; see its log, and check that a neighbor lists this process under api")
	errClosed  = errors.New("ExaBGP has closed its pipe")
	errNoReply = fmt.Errorf("ExaBGP has not replied within %s", stopTimeout)
)

// exabgpLink sends one command at a time, so a process that ends leaves at most one whole line unread. It is not safe for concurrent use.
type exabgpLink struct {
	commands io.Writer
	// replies is nil if commands are not acknowledged. It is closed at the end of the input.
	replies chan string
	logger  *slog.Logger
	// isSynchronized is set once no reply to a predecessor can follow. err, unless nil, is why no further command can be sent.
	isSynchronized bool
	err            error
}

// newLink calls stop at the end of replies, which may be nil.
func newLink(commands io.Writer, replies io.Reader, logger *slog.Logger, stop func()) *exabgpLink {
	link := &exabgpLink{commands: commands, logger: logger}
	if replies != nil {
		link.replies = make(chan string, 64)
		go link.readReplies(replies, stop)
	}
	return link
}

// readReplies keeps ExaBGP from blocking on its pipe. It forwards versionReply in place of the doneReply that follows it.
func (l *exabgpLink) readReplies(replies io.Reader, stop func()) {
	defer stop()
	defer close(l.replies)
	followsVersion := false
	for reader := bufio.NewReader(replies); ; {
		line, err := reader.ReadString('\n')
		if err != nil {
			return
		}
		line = strings.TrimSpace(line)
		if followsVersion = followsVersion || strings.HasPrefix(line, versionReply); line != doneReply && line != errorReply {
			continue
		}
		if followsVersion {
			line, followsVersion = versionReply, false
		}
		select {
		case l.replies <- line:
		default: // No command waits for so many.
		}
	}
}

// sendCommand returns nil once ExaBGP has applied command. After the end of ctx, it waits for up to stopTimeout.
func (l *exabgpLink) sendCommand(ctx context.Context, command string) error {
	// ExaBGP gives a successor the replies to its predecessor, and joins that one's cut line to the first command.
	for l.replies != nil && !l.isSynchronized {
		reply, err := l.exchange(ctx, versionCommand, doneReply)
		if err != nil {
			return err
		}
		l.isSynchronized = reply == versionReply
	}
	reply, err := l.exchange(ctx, command, versionReply)
	if reply == errorReply {
		return errRefused
	}
	return err
}

// exchange writes command, and returns the first reply other than ignoredReply.
func (l *exabgpLink) exchange(ctx context.Context, command, ignoredReply string) (string, error) {
	if l.err != nil {
		return "", l.err
	}
	written := make(chan error, 1)
	go func() {
		_, err := fmt.Fprintln(l.commands, command)
		written <- err
	}()
	var replies <-chan string
	var timeout <-chan time.Time
	for stopping, warning := ctx.Done(), time.After(warningDelay); l.err == nil; {
		select {
		case l.err = <-written:
			if replies = l.replies; replies == nil {
				return "", l.err
			}
		case reply, isOpen := <-replies:
			if !isOpen {
				l.err = errClosed
			} else if reply != ignoredReply {
				return reply, nil
			}
		case <-warning:
			l.logger.Error("ExaBGP does not acknowledge a command, so no route changes; it must run, with exabgp.api.ack on", "command", command)
		case <-stopping:
			stopping, timeout = nil, time.After(stopTimeout)
		case <-timeout:
			l.err = errNoReply
		}
	}
	return "", l.err
}
