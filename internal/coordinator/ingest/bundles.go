package ingest

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
)

// bundleFunc receives an outcome for each record of a bundle. detail is empty unless the bundle
// is invalid or must be retried. Like an acknowledgeFunc, it must not block.
type bundleFunc func(outcomes []bundle.Outcome, detail string)

// queuedBundle is the part of a queuedSummary that stands for a bundle.
type queuedBundle struct {
	members   []store.Summary
	byteCount int
	finish    func(outcomes []store.Outcome, err error)
}

// submitBundle calls done now, or after the commit of b. The caller has authenticated each
// record as that of its edge, and has checked that their epoch has ended.
func (a *admission) submitBundle(b bundle.Bundle, done bundleFunc) {
	refuse := func(outcome bundle.Outcome, err error) {
		done(slices.Repeat([]bundle.Outcome{outcome}, len(b.Records)), err.Error())
	}
	if err := cmp.Or(a.config.Store.State().CheckServed(), a.config.Shards.CheckAcceptsSummaries()); err != nil {
		refuse(bundle.Retry, err)
		return
	}
	var decoded []bundle.Member
	var err error
	if parallel.RunLimited(func() { decoded, err = bundle.Decode(b) }); err != nil {
		refuse(bundle.Excluded, err)
		return
	}
	members := make([]store.Summary, len(decoded))
	for index, member := range decoded {
		if err := cmp.Or(a.checkLayer(member.Summary), a.checkCustomerMap(member.Summary)); err != nil {
			refuse(bundle.Excluded, err)
			return
		}
		members[index] = store.Summary{Epoch: member.Epoch, Edge: member.Edge, Data: member.Stored}
	}
	finish := func(outcomes []store.Outcome, err error) {
		if err != nil {
			refuse(bundle.Retry, err)
			return
		}
		converted := make([]bundle.Outcome, len(outcomes))
		for index, outcome := range outcomes {
			if converted[index] = convertMemberOutcome(outcome); outcome == store.Accepted {
				a.config.Planner.ObserveSummary(decoded[index].Summary)
			}
		}
		done(converted, "")
	}
	if outcomes := a.config.Store.FindBundleOutcomes(members); outcomes != nil {
		finish(outcomes, nil)
		return
	}
	if err := a.checkSpace(members[0].Epoch, len(members), b.CountBytes()); err != nil {
		refuse(bundle.Retry, err)
		return
	}
	a.live.enqueue(queuedSummary{Summary: store.Summary{Epoch: members[0].Epoch}, bundle: &queuedBundle{members, b.CountBytes(), finish}})
}

func convertMemberOutcome(outcome store.Outcome) bundle.Outcome {
	switch outcome {
	case store.Accepted:
		return bundle.Accepted
	case store.Duplicate:
		return bundle.Duplicate
	case store.BundleRefused:
		return bundle.Rebuild
	default:
		return bundle.Excluded
	}
}
