package stepexport

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// Decoder is an io.Writer that takes the format JSON in pieces of any size. It ignores an unfinished last line.
type Decoder struct {
	// HandleStep gets each step, and its line with the newline. It must not retain line.
	HandleStep func(step *Step, line []byte) error
	line       []byte
}

// Write returns the first error of HandleStep, or of a line that is no step.
func (d *Decoder) Write(data []byte) (int, error) {
	for piece := range bytes.Lines(data) {
		if d.line = append(d.line, piece...); !bytes.HasSuffix(piece, []byte("\n")) {
			break
		}
		var step Step
		if err := json.Unmarshal(d.line, &step); err != nil {
			return 0, fmt.Errorf("decode a step of the export: %w", err)
		}
		if err := d.HandleStep(&step, d.line); err != nil {
			return 0, err
		}
		d.line = d.line[:0]
	}
	return len(data), nil
}
