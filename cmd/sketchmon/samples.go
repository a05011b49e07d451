package main

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/api/sampleexport"
	"github.com/rivermark/sketchmon/internal/atomicfile"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
)

func newExportSamplesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "samples --start TIME --output FILE.parquet",
		Short: "Write the sample rows of a range as Parquet, for DuckDB or ClickHouse",
		Long: "Write the sample rows of a range to a Parquet file, with the packets and the bytes that each stands for. " +
			"FILE.coverage.parquet lists the edges and times that it lacks." + exitCodeHelp,
		Example: "  sketchmon export samples --start 2h --end 1h --customer acme --output acme.parquet",
		Args:    cobra.NoArgs,
	}
	parameters := url.Values{}
	addDirectionFlag(command, parameters)
	addRangeFlags(command, parameters)
	addParameterFlag(command, parameters, "region", "", "export only the regions with these `names`, joined by commas")
	addParameterFlag(command, parameters, "label", "", "export only the regions, edges and interfaces with this label, as `NAME=VALUE`; repeatable")
	addParameterFlag(command, parameters, "edge", "", "export only the edge with this `name`")
	for _, stored := range samplerow.StoredFields {
		addParameterFlag(command, parameters, stored.Field.Name, "", "export only the rows whose "+stored.Field.Name+" is `key`")
	}
	path := command.Flags().String("output", "", "`file` to write, or to replace")
	_ = command.MarkFlagRequired("start") // Both flags exist.
	_ = command.MarkFlagRequired("output")
	return setClientAction(command, true, func(ctx context.Context, s *session) error {
		export, err := s.exportSamples(ctx, parameters, *path)
		if err != nil {
			return err
		}
		return s.printAnswer(display.NewSampleExport(export), export.Coverage.Partial)
	})
}

// exportSamples replaces neither file unless it has written both.
func (s *session) exportSamples(ctx context.Context, parameters url.Values, path string) (export display.SampleExport, _ error) {
	export.File, export.CoverageFile = path, strings.TrimSuffix(path, ".parquet")+".coverage.parquet"
	var files [2]*atomicfile.File
	for index, name := range []string{export.File, export.CoverageFile} {
		var err error
		if files[index], err = atomicfile.CreateOutput(name, 0o666); err != nil {
			return export, fmt.Errorf("create --output %s: %w", name, err)
		}
		defer files[index].Discard()
	}
	if err := s.client.ExportSamples(ctx, parameters, files[0]); err != nil {
		return export, err
	}
	info, err := files[0].Stat()
	if err == nil {
		export.Coverage, export.RowCount, err = sampleexport.ReadCoverage(files[0], info.Size())
	}
	if err == nil {
		err = sampleexport.WriteCoverage(files[1], export.Coverage)
	}
	for _, file := range files {
		if err == nil {
			err = file.Commit()
		}
	}
	return export, err
}
