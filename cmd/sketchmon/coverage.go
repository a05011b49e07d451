package main

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivermark/sketchmon/internal/errortype"
)

// coverageFlag is the share of an answer that a script requires. It implements pflag.Value.
type coverageFlag struct {
	share float64
	isSet bool
}

func addCoverageFlag(command *cobra.Command) *coverageFlag {
	flag := new(coverageFlag)
	command.Flags().Var(flag, "min-coverage",
		"exit with 0 if the answer covers this `share` of the requested edge-epochs and of their traffic, as in 0.99 or 99% (default: only if it is not partial)")
	return flag
}

func (f *coverageFlag) Type() string { return "share" }

func (f *coverageFlag) String() string {
	if !f.isSet {
		return ""
	}
	return strconv.FormatFloat(f.share, 'g', -1, 64)
}

func (f *coverageFlag) Set(text string) error {
	if number, isPercent := strings.CutSuffix(text, "%"); isPercent {
		text = number + "e-2"
	}
	share, err := strconv.ParseFloat(text, 64)
	if err != nil || !(share >= 0 && share <= 1) {
		return errors.New("expected a share from 0 to 1, or from 0% to 100%")
	}
	f.share = share
	f.isSet = true
	return nil
}

// check returns an error that wraps errPartial unless the answer is acceptable.
func (f *coverageFlag) check(isPartial bool, coveredShare float64, isLoadUnknown bool) error {
	switch {
	case f.isSet && coveredShare < f.share:
		return errortype.Errorf(errPartial, "the answer covers %g%%, which is less than --min-coverage %s", math.Floor(coveredShare*1e4)/100, f)
	case f.share > 0 && isLoadUnknown:
		return errortype.Errorf(errPartial, "the load of a missing edge is unknown, so the answer may cover less than --min-coverage %s", f)
	case isPartial && (!f.isSet || f.share == 1):
		return errPartial
	default:
		return nil
	}
}
