package wait

import (
	"context"
	"errors"
	"time"
)

// ErrTimeout indicates that a Call is still running.
var ErrTimeout = errors.New("no result within the timeout")

// Call is a function that runs in the background because nothing can interrupt it, such as a system call on a disk that hangs.
type Call[Result any] struct {
	done   chan struct{}
	result Result
	err    error
}

// StartCall runs function on a goroutine of its own.
func StartCall[Result any](function func() (Result, error)) *Call[Result] {
	c := &Call[Result]{done: make(chan struct{})}
	go func() {
		defer close(c.done)
		c.result, c.err = function()
	}()
	return c
}

// Wait returns the function's results, or the cause of ctx if that ends first. It may be repeated.
func (c *Call[Result]) Wait(ctx context.Context) (result Result, _ error) {
	select {
	case <-c.done:
	case <-ctx.Done():
	}
	select {
	case <-c.done:
		return c.result, c.err
	default:
		return result, context.Cause(ctx)
	}
}

// WaitFor is Wait that fails with ErrTimeout after timeout.
func (c *Call[Result]) WaitFor(timeout time.Duration) (Result, error) {
	ctx, cancel := context.WithTimeoutCause(context.Background(), timeout, ErrTimeout)
	defer cancel()
	return c.Wait(ctx)
}

// RunWithin returns the result of function, or ErrTimeout after timeout. The function then runs on.
func RunWithin(timeout time.Duration, function func() error) error {
	_, err := StartCall(func() (struct{}, error) { return struct{}{}, function() }).WaitFor(timeout)
	return err
}
