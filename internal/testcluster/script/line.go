package script

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// Line is one command with its arguments. An argument that the command does not read fails the test.
type Line struct {
	datadriven.TestData
	t        *testing.T
	usedKeys map[string]bool
}

func parseLine(t *testing.T, position, text string) *Line {
	line := &Line{t: t, usedKeys: map[string]bool{}}
	line.Pos = position + ": " + text
	var err error
	if line.Cmd, line.CmdArgs, err = datadriven.ParseLine(text); err != nil {
		line.Fatalf(t, "%v", err)
	}
	return line
}

func (l *Line) requireAllUsed() {
	for _, argument := range l.CmdArgs {
		if !l.usedKeys[argument.Key] {
			l.Fatalf(l.t, "the command has no argument %q", argument.Key)
		}
	}
}

// HasSubject reports whether the first argument lacks a value, as in "stop a".
func (l *Line) HasSubject() bool { return len(l.CmdArgs) > 0 && len(l.CmdArgs[0].Vals) == 0 }

// Subject returns the first argument, which must lack a value.
func (l *Line) Subject() string {
	if !l.HasSubject() {
		l.Fatalf(l.t, "expected a first argument without a value")
	}
	l.usedKeys[l.CmdArgs[0].Key] = true
	return l.CmdArgs[0].Key
}

// Flag reports whether the line has the argument key.
func (l *Line) Flag(key string) bool {
	l.usedKeys[key] = true
	return l.HasArg(key)
}

// Text returns the value of the argument key, or fallback if the line lacks it.
func (l *Line) Text(key, fallback string) string { return scanArgument(l, key, fallback) }

// Int is Text for an integer.
func (l *Line) Int(key string, fallback int) int { return scanArgument(l, key, fallback) }

// Duration is Text for a duration.
func (l *Line) Duration(key string, fallback time.Duration) time.Duration {
	return scanArgument(l, key, fallback)
}

// List returns the values of an argument such as "names=(a,b)", or nil.
func (l *Line) List(key string) []string { return scanArgument[[]string](l, key, nil) }

func scanArgument[T any](l *Line, key string, value T) T {
	l.usedKeys[key] = true
	l.MaybeScanArgs(l.t, key, &value)
	return value
}
