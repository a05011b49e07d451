# testalerts-3: the restart of an unrelated edge made a reflection a flash crowd

**Found by** the review of the alert fixes. An idle edge of two restarted, and an NTP reflection on the other was `ordinary`.

**Cause.** Each baseline with under 90% of the edges was discarded, although the flooded edge had it. The one that was left had the flood's start.

**Fix.** Such baselines are kept, since a search compares only the edges that have its baseline. The limit stays for samples of an earlier release, whose coordinators do not say which edges those are. A rule is called unproved if it matches traffic on an edge that lacks the searched baseline.

**Test.** `TestRuleSparesWhatAnyBaselineShows`, and [`restart_withholds_rule.py`](../process-tests.md).

**Second pass.** The limit was keyed on a missing IP length, so an old edge behind a new coordinator set it off, although that coordinator says which baselines the edge lacks. A draw's result now states whether it lacks those masks. Behind an old coordinator the limit must stay, and the verdict is `inconclusive` in place of `ordinary`. The test is `TestRestartOfIdleEdgesDuringAnUpgradeMakesNoFloodOrdinary`.

**Cost.** Behind an old coordinator, a real crowd is `inconclusive` too in those 10 seconds.
