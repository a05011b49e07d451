# testrelay-1 and testrelay-2: "reported too late" without late traffic

The review of the last fixes to late alerts found both. The first is a stated limit, and the second is fixed.

## testrelay-1: the restart of an eBPF edge with pins

**Symptom.** After an ordinary restart, each rule on a field that is not pushed had the error "reported too late", if the edge's total was over its threshold. The summary was complete and on time.

**Cause.** The new process withholds its table of the resumed epoch and has no samples of it, so the pull fails with `samples_not_retained`. Only the edge's total then bounds the rule's keys.

**Change.** The rule could miss a flood in that epoch, so the check stays: without it the miss would be silent. The error now names a restart as a cause, and the manual describes the case. Handing the table over to the new process would remove the cause. That was not tried, for lack of time.

**Test.** [`pinned_restart_gives_rule_error.py`](../process-tests.md).

## testrelay-2: a region that was empty for over 30 minutes gains an edge

**Symptom.** The region's rule had the same error, for a time in which the region had no edges.

**Cause.** `advanceTo` takes every gap since the rule's last evaluated epoch for skipped epochs, also those that ended with `ErrEmptyScope`.

**Fix.** `Evaluation.EmptyEpoch` follows the time while the scope is empty, and the gap counts from there. Counting every `ErrEmptyScope` as evaluated, the first idea, would hide an outage of over 30 minutes in which the last edges left. So it advances only while the rule has no such gap.

**Tests.** `TestScopeThatGainsAnEdgeHasAnErrorOnlyAfterAnOutage` and [`emptied_region_gives_rule_error.py`](../process-tests.md).
