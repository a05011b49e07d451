package display

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivermark/sketchmon/internal/traffic"
)

var epochSeconds = traffic.EpochDuration.Seconds()

// formatRounded returns value with three significant digits and an SI prefix, as in "1.23 Mbit/s".
func formatRounded(value float64, unit string, round func(float64) float64) string {
	if value == 0 {
		return strings.TrimSpace("0 " + unit)
	}
	// The decimal text gives the mantissa without the error of a floating-point division.
	mantissaText, exponentText, _ := strings.Cut(strconv.FormatFloat(value, 'e', 12, 64), "e")
	mantissa, _ := strconv.ParseFloat(mantissaText+"e2", 64)
	exponent, _ := strconv.Atoi(exponentText)
	if mantissa = round(mantissa); math.Abs(mantissa) == 1000 {
		mantissa /= 10
		exponent++
	}
	prefixes := []string{"", "k", "M", "G", "T", "P", "E"}
	prefixIndex := min(max(exponent/3, 0), len(prefixes)-1)
	decimalCount := 2 - (exponent - 3*prefixIndex)
	return strings.TrimSpace(fmt.Sprintf("%.*f %s%s", max(decimalCount, 0), mantissa/math.Pow10(decimalCount), prefixes[prefixIndex], unit))
}

func formatQuantity(value float64, unit string) string { return formatRounded(value, unit, math.Round) }

func formatCount(count int) string { return humanize.Comma(int64(count)) }

func formatPercent(share float64) string {
	if percent := 100 * share; percent > 0 && percent < 9.95 {
		percent = max(percent, 0.0001) // A smaller one would read as 0.
		return fmt.Sprintf("%.*f%%", min(1-int(math.Floor(math.Log10(percent))), 4), percent)
	}
	return fmt.Sprintf("%.0f%%", 100*share)
}

func formatSampling(probability float64) string {
	if probability <= 0 {
		return "-"
	}
	return "1 in " + humanize.CommafWithDigits(math.Round(10/probability)/10, 1)
}

// formatPeriod describes the time from start to end, and its age at now.
func formatPeriod(start, end, now time.Time) string {
	endLayout := time.TimeOnly
	if end.Sub(start) > time.Hour {
		endLayout = time.DateTime
	}
	return fmt.Sprintf("%s to %s UTC, ended %s", start.UTC().Format(time.DateTime), end.UTC().Format(endLayout), formatAge(end, now))
}

func formatAge(then, now time.Time) string {
	return humanize.RelTime(then, now.Add(time.Second-1).Truncate(time.Second), "ago", "from now")
}

// listIntervalHeaders returns the headers of the cells of formatInterval.
func listIntervalHeaders(measure traffic.Measure) []string {
	unit := ">PACKETS/S"
	if measure == traffic.Bytes {
		unit = ">BIT/S"
	}
	return []string{unit, ">LOWER", ">UPPER", ">ERROR"}
}

// computeRateFactor returns the factor that turns a count from start to end into packets or bits per second.
func computeRateFactor(measure traffic.Measure, start, end time.Time) float64 {
	if measure == traffic.Bytes {
		return 8 / end.Sub(start).Seconds()
	}
	return 1 / end.Sub(start).Seconds()
}

// formatInterval shows an estimate and its bounds times factor. It rounds the bounds outward, unless the count is exact.
// A partial count is never called exact, and a partial count of nothing is not shown as 0.
func formatInterval(estimate, lower, upper, factor float64, isPartial bool) []string {
	relativeError := ">100%"
	texts := []string{formatQuantity(estimate*factor, ""), formatRounded(lower*factor, "", math.Floor), formatRounded(upper*factor, "", math.Ceil)}
	if isPartial && upper == 0 {
		return []string{"-", "-", "-", "-"}
	} else if isPartial && lower == upper {
		relativeError = "-"
	} else if lower == upper {
		relativeError = "exact"
		texts[1], texts[2] = texts[0], texts[0]
	} else if halfWidth := max(upper-estimate, estimate-lower); halfWidth <= estimate {
		relativeError = "±" + formatPercent(halfWidth/estimate)
	}
	return append(texts, relativeError)
}

// chooseText returns text if isSet, and otherwise the empty string.
func chooseText(isSet bool, text string) string {
	if isSet {
		return text
	}
	return ""
}
