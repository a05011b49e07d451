package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/api/stepexport"
	"github.com/rivermark/sketchmon/internal/atomicfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// billParameters are those of the export of every customer in one range.
var billParameters = []string{"measure", "direction", "start", "end", "epoch", "at", "region", "label", "interface", "layer", "expand"}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Count every customer, or write any dimension step by step as CSV or Parquet",
		Long: "Count the traffic of every customer in an epoch or a range, with no limit on the rows. With --dimension, --step, --output or a filter " +
			"on a field, write one row for each key and step, with its bounds and coverage." + exitCodeHelp,
		Example: "  sketchmon export --start 2027-01-01 --end 2027-02-01 --format csv\n" +
			"  sketchmon export --dimension src_asn --step 1h --start 30d --output networks.parquet",
		Args: cobra.NoArgs,
	}
	command.AddCommand(newExportSamplesCommand())
	parameters := addScopeFlags(command)
	parameters.Del("dimension")
	parameters.Set("measure", string(traffic.Bytes))
	addEpochFlags(command, parameters)
	addRankingFlags(command, parameters)
	parameters.Del("limit")
	flags := command.Flags()
	flags.Lookup("dimension").DefValue, flags.Lookup("measure").DefValue, flags.Lookup("limit").DefValue = traffic.Customer.String(), string(traffic.Bytes), ""
	flags.Lookup("limit").Usage = "`number` of keys in each step (default: every customer, or 10000 of another dimension)"
	addParameterFlag(command, parameters, "key", "", "export only this `key`; repeatable")
	addParameterFlag(command, parameters, "step", "", "`length` of a step, such as 5m or 1h, or 1d or 1mo in the contract's billing_time_zone (default: the whole range)")
	addExpandMissingFlag(command, parameters)
	path := flags.String("output", "", "`file` to write or to replace, whose name ends in .csv or .parquet (default: CSV on standard output)")
	isResumed := flags.Bool("resume", false, "continue the interrupted export to --output")
	command.MarkFlagsMutuallyExclusive("output", "epoch")
	minCoverage := addCoverageFlag(command)
	setClientAction(command, true, func(ctx context.Context, s *session) error {
		isBill := *path == "" && !*isResumed
		for name := range parameters {
			isBill = isBill && slices.Contains(billParameters, name)
		}
		if isBill {
			answer, err := s.client.ExportCounts(ctx, parameters)
			if err != nil {
				return err
			}
			return s.printQueryAnswer(ctx, answer, minCoverage)
		}
		export := stepExport{session: s, parameters: parameters}
		var err error
		switch {
		case parameters.Has("expand"):
			err = errors.New("--expand applies to the count of every customer in one range; an export by steps or to a file names no missing edge")
		case *path != "":
			err = export.writeFile(ctx, *path, *isResumed)
		case *isResumed:
			err = errors.New("--resume needs --output")
		default:
			err = export.writeOutput(ctx)
		}
		if err != nil {
			return err
		}
		return minCoverage.check(export.partialCount > 0, export.coverage.ComputeCoveredShare(), export.isLoadUnknown)
	})
	command.MarkFlagsMutuallyExclusive("output", "format")
	return command
}

// stepExport is one run of an export by steps.
type stepExport struct {
	*session
	parameters url.Values
	// The other fields sum the steps that have been written.
	stepCount, partialCount int
	coverage                stepexport.Coverage
	isLoadUnknown           bool
}

// writeSteps encodes the steps that produce passes to its argument.
func (e *stepExport) writeSteps(output io.Writer, format stepexport.Format, produce func(func(*stepexport.Step, []byte) error) error) error {
	writer, err := stepexport.NewWriter(output, format)
	if err != nil {
		return err
	}
	var previousEnd time.Time
	err = produce(func(step *stepexport.Step, _ []byte) error {
		if e.stepCount > 0 && !step.Start.Equal(previousEnd) {
			return fmt.Errorf("a step starts at %s, but the previous one ends at %s; export again without --resume",
				step.Start.Format(time.RFC3339), previousEnd.Format(time.RFC3339))
		}
		previousEnd = step.End
		if e.stepCount++; step.Partial {
			e.partialCount++
		}
		e.coverage.AddStep(step)
		e.isLoadUnknown = e.isLoadUnknown || step.IsLoadUnknown
		return writer.WriteStep(step)
	})
	if err != nil {
		return err
	}
	return writer.Close()
}

func (e *stepExport) writeOutput(ctx context.Context) error {
	format := stepexport.CSV
	if e.printer.Format == display.JSON {
		format = stepexport.JSON
	}
	return e.writeSteps(e.printer.Output, format, func(handleStep func(*stepexport.Step, []byte) error) error {
		return e.client.ExportSteps(ctx, e.parameters, nil, handleStep)
	})
}

// writeFile downloads the steps to a spool beside path, and replaces path only once it has them all.
// The spool has the encoded parameters on its first line, and then one line of JSON for each step.
func (e *stepExport) writeFile(ctx context.Context, path string, isResumed bool) error {
	format := stepexport.Format(strings.ToLower(strings.TrimPrefix(filepath.Ext(path), ".")))
	if format != stepexport.CSV && format != stepexport.Parquet {
		return fmt.Errorf("--output %s does not end in .csv or .parquet", path)
	}
	lock, err := lockSpool(path+".partial", isResumed)
	if err != nil {
		return err
	}
	defer lock.Close()
	header := e.parameters.Encode() + "\n"
	spool, last, err := openSpool(lock.Path(), header, isResumed)
	if err != nil {
		return err
	}
	defer spool.Close()
	hasSteps := last != nil
	err = e.client.ExportSteps(ctx, e.parameters, last, func(_ *stepexport.Step, line []byte) (err error) {
		hasSteps = true
		_, err = spool.Write(line)
		return err
	})
	if err != nil && !hasSteps {
		return errors.Join(err, os.Remove(spool.Name()))
	} else if err != nil {
		return fmt.Errorf("%w; %s has the steps so far, and the same command with --resume continues", err, spool.Name())
	}
	file, err := atomicfile.CreateOutput(path, 0o666)
	if err != nil {
		return fmt.Errorf("create --output %s: %w", path, err)
	}
	defer file.Discard()
	err = e.writeSteps(file, format, func(handleStep func(*stepexport.Step, []byte) error) error {
		return readSpool(spool, header, handleStep)
	})
	if err == nil {
		err = file.Commit()
	}
	if err != nil {
		return fmt.Errorf("write --output %s from the steps in %s: %w", path, spool.Name(), err)
	}
	fmt.Fprintf(e.printer.Output, "Wrote %d steps to %s, of which %d are partial.\n", e.stepCount, path, e.partialCount)
	return os.Remove(spool.Name())
}

// lockSpool keeps a second export from appending the same steps to the spool. Unless isResumed, it creates the spool.
func lockSpool(path string, isResumed bool) (*flock.Flock, error) {
	mode := os.O_RDWR
	if !isResumed {
		mode |= os.O_CREATE
	}
	lock := flock.New(path, flock.SetFlag(mode), flock.SetPermissions(0o666))
	switch isLocked, err := lock.TryLock(); {
	case isResumed && errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("--resume finds no interrupted export: %w", err)
	case err != nil:
		return nil, fmt.Errorf("create a file beside --output: %w", err)
	case !isLocked:
		return nil, fmt.Errorf("another export is writing %s", path)
	}
	return lock, nil
}

// openSpool returns a spool that ends with a whole line, and its last step, or nil. Unless isResumed, it has no step.
func openSpool(path, header string, isResumed bool) (_ *os.File, last *stepexport.Step, err error) {
	spool, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return nil, nil, err
	}
	length := int64(len(header))
	if storedHeader, _ := bufio.NewReader(spool).ReadString('\n'); !isResumed || !strings.HasSuffix(storedHeader, "\n") {
		if err = spool.Truncate(0); err == nil {
			_, err = spool.WriteString(header)
		}
	} else if storedHeader != header {
		err = fmt.Errorf("%s is of an export with other flags: %s", path, strings.TrimSpace(storedHeader[:min(len(storedHeader), 500)]))
	} else {
		err = readSpool(spool, header, func(step *stepexport.Step, line []byte) error {
			last, length = step, length+int64(len(line))
			return nil
		})
	}
	if err == nil {
		err = spool.Truncate(length)
	}
	if err != nil {
		return nil, nil, errors.Join(err, spool.Close())
	}
	return spool, last, nil
}

func readSpool(spool *os.File, header string, handleStep func(*stepexport.Step, []byte) error) error {
	_, err := spool.Seek(int64(len(header)), io.SeekStart)
	if err == nil {
		_, err = io.Copy(&stepexport.Decoder{HandleStep: handleStep}, spool)
	}
	return err
}
