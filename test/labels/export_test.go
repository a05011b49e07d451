package labels

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/stepexport"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func (f *fleet) exportSteps(parameters url.Values, last *stepexport.Step) (steps []*stepexport.Step, err error) {
	err = f.Admin().ExportSteps(f.t.Context(), parameters, last, func(step *stepexport.Step, _ []byte) error {
		steps = append(steps, step)
		return nil
	})
	return steps, err
}

// checkSteps compares every step of an export with the truth, and resumes it after the first.
func (f *fleet) checkSteps(text string, minStepCount int) {
	parameters := must(url.ParseQuery(text))
	steps, err := f.exportSteps(parameters, nil)
	if err != nil || len(steps) < minStepCount {
		f.t.Fatalf("%s: the export has %d steps and the error %v, expected at least %d", text, len(steps), err, minStepCount)
	}
	for index, step := range steps {
		// The cluster's first step begins before its first edge.
		start := step.Start
		if len(step.Uncovered) > 0 {
			start = step.Uncovered[0].End
		}
		expected, _ := sumTruth(parameters, start, step.End)
		if step.Partial || len(step.Results) != len(expected) || index > 0 && !step.Start.Equal(steps[index-1].End) || step.IsLast() != (index == len(steps)-1) {
			f.t.Errorf("%s: step %d is %+v, expected %v", text, index, step, expected)
		}
		for _, result := range step.Results {
			if count := expected[result.Key]; count < result.Lower || count > result.Upper || result.Lower == 0 {
				f.t.Errorf("%s: step %d has %+v, expected %g", text, index, result, count)
			}
		}
	}
	resumed, err := f.exportSteps(parameters, steps[0])
	if err != nil || len(resumed) != len(steps)-1 || len(resumed) > 0 && fmt.Sprint(resumed[len(resumed)-1]) != fmt.Sprint(steps[len(steps)-1]) {
		f.t.Errorf("%s: the resumed export has %d steps and the error %v, expected the last %d", text, len(resumed), err, len(steps)-1)
	}
}

func TestExportHoldsKnownTrafficInEveryStep(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 7*time.Minute)
		f.checkSteps("dimension=customer&measure=bytes&step=1m&start=3h", 7)
		f.checkSteps("dimension=src_asn&step=5m&start=6m", 2)
		f.checkSteps("dimension=label.continent&customer=acme&direction=egress&step=30s&start=2m", 4)
		f.checkSteps("dimension=edge+interface&label=provider=lumen&step=10s&start=1m", 6)
		f.checkSteps("dimension=src_asn&label=provider=lumen&step=1m&start=4m", 3)
		f.checkSteps("dimension=dst_port&region=fra&step=1d&start=2d", 1)
		f.checkSteps("dimension=region&start=3m", 1)
		for text, expected := range map[string]error{
			"step=7m&start=5m": query.ErrBadRequest, "step=1m&start=5m&region=absent": query.ErrBadRequest, "step=1m": query.ErrBadRequest,
			"step=1m&start=5m&end=2999-01-01": query.ErrNotFound, "step=1m&start=9d&end=8d": query.ErrNotFound,
			"step=1m&start=5m&key=acme&key=misspelled": query.ErrBadRequest,
		} {
			if steps, err := f.exportSteps(must(url.ParseQuery(text)), nil); !errors.Is(err, expected) || len(steps) > 0 {
				t.Errorf("%s: the export has %d steps and the error %v, expected %v", text, len(steps), err, expected)
			}
		}
	})
}

func TestDuckDBReadsStepsAndTheirGaps(t *testing.T) {
	program := testkit.FindProgram(t, "duckdb")
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 3*time.Minute)
		f.hosts[3].Stop()
		time.Sleep(3 * time.Minute)
		parameters := must(url.ParseQuery("dimension=dst_port&region=sin&step=1m&start=5m&end=1m"))
		steps := must(f.exportSteps(parameters, nil))
		expected, _ := sumTruth(parameters, steps[0].Start, steps[0].End)
		for _, format := range []stepexport.Format{stepexport.CSV, stepexport.Parquet} {
			path := filepath.Join(t.TempDir(), "steps."+string(format))
			file := must(os.Create(path))
			writer := must(stepexport.NewWriter(file, format))
			for _, step := range steps {
				testkit.RequireNoError(t, writer.WriteStep(step))
			}
			testkit.RequireNoError(t, errors.Join(writer.Close(), file.Close()))
			for statement, expected := range map[string]string{
				"SELECT epoch(start)::BIGINT, estimate, lower, upper, partial, covered_count FROM '%s' WHERE key::VARCHAR = '443' ORDER BY start LIMIT 1": fmt.Sprintf(
					"%d|%.0[2]f|%.0[2]f|%.0[2]f|false|1", steps[0].Start.Unix(), expected["443"]),
				"SELECT key, estimate, partial, covered_share::INT, expected_count FROM '%s' ORDER BY start DESC LIMIT 1": "NULL|NULL|true|0|1",
			} {
				statement = fmt.Sprintf(statement, path)
				output, err := exec.Command(program, "-init", os.DevNull, "-list", "-noheader", "-c", statement).CombinedOutput()
				if actual := strings.TrimSpace(string(output)); err != nil || actual != expected {
					t.Errorf("%s gives %q with error %v, expected %q", statement, actual, err, expected)
				}
			}
		}
	})
}
