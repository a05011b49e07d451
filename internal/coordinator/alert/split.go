package alert

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A /24 or /48 can span several systems or countries. A rule gives all its traffic to the one with the most addresses,
// since a flood from it would otherwise be in no lower bound. This file states what that attribution leaves uncertain.

// widenBounds makes the bounds of an alert that is about to be shown hold for any attribution.
func (a *Alert) widenBounds() {
	a.Lower, a.Upper = max(a.Lower-a.SplitExcess, 0), a.Upper+a.SplitLoss
}

// checkSplitPrefixes returns an error if another attribution would put a key of answer past the rule's threshold.
func (r Rule) checkSplitPrefixes(answer *query.Answer) error {
	for _, result := range answer.Results {
		lower, upper := r.convertToRate(result.Lower), r.convertToRate(result.Upper)
		if above := r.findSubjectThresholds(result.Key).Above; r.IsBelow() && upper >= r.Below && upper-r.convertToRate(result.SplitExcess) < r.Below ||
			!r.IsBelow() && lower <= above && lower+r.convertToRate(result.SplitLoss) > above {
			return fmt.Errorf("key %q may be past the threshold, since it shares a /24 or /48 with another system or country", result.Key)
		}
	}
	if r.isDerived() && r.convertToRate(answer.MaxOmittedEstimate) > r.Above {
		return errors.New("a key without an alert may be over the threshold, since a /24 or /48 spans several systems or countries")
	}
	return nil
}

// recordLateSplit returns e with the time of answer, which is evaluated late, if that fails rule's checkSplitPrefixes.
func (e ruleProgress) recordLateSplit(rule Rule, answer *query.Answer, now time.Time) ruleProgress {
	// A backlog arrives in parts, whose low rates say nothing.
	if (!rule.IsBelow() || hasUpperBound(answer)) && rule.checkSplitPrefixes(answer) != nil {
		e.SplitEpoch, e.SplitAt = max(e.SplitEpoch, traffic.EpochAt(answer.End)-1), now
	}
	return e
}

func (e ruleProgress) checkLateSplit() error {
	if e.SplitEpoch == 0 {
		return nil
	}
	return fmt.Errorf("a key may have been past the threshold in late traffic up to %s, since a /24 or /48 spans several systems or countries", e.SplitEpoch.End().UTC().Format(time.RFC3339))
}
