package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"time"

	"github.com/rivermark/sketchmon/internal/api/stepexport"
)

// ExportSteps calls handleStep, as stepexport.Decoder does, with each step of an export after last, which may be nil.
// It takes the API's parameters. If the reply breaks off after a step, it continues on any coordinator.
func (c *Client) ExportSteps(ctx context.Context, parameters url.Values, last *stepexport.Step, handleStep func(*stepexport.Step, []byte) error) error {
	parameters = maps.Clone(parameters)
	// A reply that fails at its first step states the cause, so an interruption is retried once without progress.
	for idleCount := 0; last == nil || !last.IsLast(); idleCount++ {
		if last != nil {
			parameters.Set("start", last.End.Format(time.RFC3339Nano))
			parameters.Set("end", last.ExportEnd.Format(time.RFC3339Nano))
			parameters.Set("resumed", "true")
		}
		var handlerErr error
		err := c.download(ctx, "/export/steps?"+parameters.Encode(), &stepexport.Decoder{HandleStep: func(step *stepexport.Step, line []byte) error {
			last, idleCount, handlerErr = step, 0, handleStep(step, line)
			return handlerErr
		}})
		switch {
		case handlerErr != nil:
			return handlerErr
		case last != nil && last.IsLast():
		case err == nil && idleCount > 0:
			return fmt.Errorf("%w: the reply ended before the last step", errInterrupted)
		case err != nil && (idleCount > 0 || !errors.Is(err, errInterrupted)):
			return err
		}
	}
	return nil
}
