package alert

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file finds the keys that may be past their thresholds. It takes a few queries, however many thresholds a rule has.

// firstCandidateCount is the number of top keys that a rule on any key reads unless all of them are over its threshold.
const firstCandidateCount = 50

// findCandidates returns an answer for epoch, or for the newest if that is nil. It has the rule's key, or every key whose
// estimate is over its threshold, up to at least one more than the rule's slots. With By, each key begins with its group.
func (e evaluator) findCandidates(ctx context.Context, epoch *traffic.Epoch) (*query.Answer, error) {
	candidates, err := e.findOverMinimum(ctx, epoch)
	if err != nil {
		return nil, err
	}
	return e.applyBaselines(ctx, candidates)
}

// findOverMinimum is findCandidates without the baselines.
func (e evaluator) findOverMinimum(ctx context.Context, epoch *traffic.Epoch) (*query.Answer, error) {
	switch {
	case e.rule.hasKeyTable():
		return e.findTableCandidates(ctx, epoch)
	case e.rule.Key != "":
		return e.countKeys(ctx, e.rule.newRequest([]string{e.rule.Key}), epoch)
	}
	return e.rankKeys(ctx, epoch, e.rule.Above, e.state.countSlots(e.rule.Name)+1)
}

// rankKeys reads the first of firstCandidateCount and limits that reaches an estimate of at most rate, or else the last.
func (e evaluator) rankKeys(ctx context.Context, epoch *traffic.Epoch, rate float64, limits ...int) (*query.Answer, error) {
	request := e.rule.newRequest(nil)
	request.Epoch = epoch
	answer, err := e.querier.Query(ctx, request)
	for _, limit := range limits {
		if err != nil || len(answer.Results) < request.Limit || e.rule.convertToRate(answer.Results[request.Limit-1].Estimate) <= rate {
			break
		}
		request.Epoch, request.Limit = &answer.Epoch, limit
		answer, err = e.querier.Query(ctx, request)
	}
	return answer, err
}

// splitEntries returns the entries of KeyThresholds that name one key in one group, and the lowest threshold of the other keys, or 0.
func (r Rule) splitEntries() (named []string, rankedAbove float64) {
	if !r.isListedOnly {
		rankedAbove = r.Above
	}
	for entry, above := range r.KeyThresholds {
		if r.By != "" && (strings.HasPrefix(entry, wildcard+traffic.FieldSeparator) || strings.HasSuffix(entry, traffic.FieldSeparator+wildcard)) {
			rankedAbove = min(cmp.Or(rankedAbove, above), above)
		} else {
			named = append(named, entry)
		}
	}
	slices.Sort(named)
	return named, rankedAbove
}

// findTableCandidates counts the named keys, since a ranking need not reach a small one, and ranks the others.
// If the ranking ends above their lowest threshold, its last estimate is in MaxOmittedEstimate.
func (e evaluator) findTableCandidates(ctx context.Context, epoch *traffic.Epoch) (*query.Answer, error) {
	named, rankedAbove := e.rule.splitEntries()
	var merged query.Answer
	var results []query.Result
	if rankedAbove > 0 {
		ranked, err := e.rankKeys(ctx, epoch, rankedAbove, query.MaxKeyCount, query.MaxLimit)
		if err != nil {
			return nil, err
		}
		merged, epoch = *ranked, &ranked.Epoch
		if count := len(ranked.Results); count == query.MaxLimit && e.rule.convertToRate(ranked.Results[count-1].Estimate) > rankedAbove {
			merged.MaxOmittedEstimate = max(merged.MaxOmittedEstimate, ranked.Results[count-1].Estimate)
		}
		for _, result := range ranked.Results {
			if e.rule.Key != "" { // The request has ranked only the groups.
				result.Key = e.rule.buildGrouping().EscapeName(result.Key) + traffic.FieldSeparator + e.rule.Key
			}
			if _, isNamed := slices.BinarySearch(named, result.Key); !isNamed {
				results = append(results, result)
			}
		}
	}
	if len(named) > 0 {
		request := e.rule.newRequest(named)
		request.IsScreening, request.IncludesRows = true, true
		counted, err := e.countKeys(ctx, request, epoch)
		if err != nil {
			return nil, err
		}
		if results = append(results, counted.Results...); rankedAbove == 0 {
			merged = *counted
		}
		merged.NameError = cmp.Or(merged.NameError, counted.NameError)
	}
	minimum := e.rule
	minimum.baselines = nil
	merged.Rows, merged.Results = nil, slices.DeleteFunc(results, func(result query.Result) bool { return !minimum.mayBePastThreshold(result) })
	slices.SortStableFunc(merged.Results, func(a, b query.Result) int { return cmp.Compare(b.Estimate, a.Estimate) })
	return &merged, nil
}

// checkKeyTable returns why a key with a threshold may be absent from candidates.
func (r Rule) checkKeyTable(candidates *query.Answer) error {
	if !r.hasKeyTable() {
		return nil
	}
	for _, result := range candidates.Results {
		if _, isListed := r.KeyThresholds[result.Key]; result.IsUnknown && isListed {
			return fmt.Errorf("thresholds names %q, which is not in the customer map", result.Key)
		}
	}
	if candidates.MaxOmittedEstimate > 0 {
		if _, rankedAbove := r.splitEntries(); r.convertToRate(candidates.MaxOmittedEstimate) > rankedAbove {
			return fmt.Errorf("more than %d keys may exceed the lowest threshold, and the smaller ones do not fire", query.MaxLimit)
		}
	}
	return nil
}

// countKeys returns an answer whose results follow the keys of request. One request counts only one length of destination prefixes.
func (e evaluator) countKeys(ctx context.Context, request query.Request, epoch *traffic.Epoch) (*query.Answer, error) {
	if request.Epoch = epoch; request.Dimension != traffic.DstAddr {
		return e.querier.Query(ctx, request)
	}
	keys, indexesByLength := request.Keys, map[string][]int{}
	for index, key := range keys {
		_, length, _ := strings.Cut(key, "/")
		indexesByLength[length] = append(indexesByLength[length], index)
	}
	var merged query.Answer
	results := make([]query.Result, len(keys))
	for _, length := range slices.Sorted(maps.Keys(indexesByLength)) {
		request.Keys = nil
		for _, index := range indexesByLength[length] {
			request.Keys = append(request.Keys, keys[index])
		}
		answer, err := e.querier.Query(ctx, request)
		if err != nil || len(indexesByLength) == 1 {
			return answer, err
		}
		for position, index := range indexesByLength[length] {
			results[index] = answer.Results[position]
		}
		// An edge can answer one pull and miss another, so the worst coverage stands for all.
		if request.Epoch = &answer.Epoch; len(answer.Coverage.Missing) >= len(merged.Coverage.Missing) {
			merged = *answer
		}
	}
	merged.Results = results
	return &merged, nil
}
