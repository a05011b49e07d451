# testdates-1: a ranking omitted the minority of a split prefix, unmarked

- **Found by:** the review of the [bounds for split prefixes](K22-wrong-keys.md).
- **How it showed:** `top` omitted a system that owns a quarter of a /24 and sent 98% of the traffic, and did not say that it may. So did `changes`. `count` had the right bound.
- **Cause:** a ranking selects by the estimates, which give a whole prefix to its majority. What else a key may own was read only for the selected rows.
- **Fix:** a second ranking, with one more row, counts a split prefix for each of its records. If its first key without a row would pass the last row, or the list has room, the answer has `may_omit_keys` and that count. `changes` does the same for the keys that it compared and did not list. The table of systems in an alert's evidence has the wider bounds, and is partial if it may omit one.
- **Alert rules** could not know whose flood it is, and did not say so: a rule on the minority stayed silent, a `below` rule on it fired, and the majority's alert had a lower bound that was too high. A rule still fires and clears for the majority. It now has an error while another attribution would fire it, a `below` rule needs the wider upper bound, and an alert shows the wider bounds.
- **Tests:** `TestRuleStatesWhatASplitPrefixLeavesUncertain`, `TestRankingStatesWhatASplitPrefixCanHide`, `TestShardThatFailsAfterTheRankingMayHideAnyKey`, `TestChangesStateWhatASplitPrefixCanHide`, `TestSystemsAllowForASplitPrefix`, and [`top_omits_split_prefix.py`](../process-tests.md).
- **Cost:** a derived ranking takes its rounds twice. An epoch's regrouped table and a pull are reused, and a range is read again. A coordinator of 2b44958 ignores the new field, so its shard's split prefixes stay unmarked until it is upgraded.
- **Rejected:** one number from each shard, the most that any key may gain. An unlisted key can be as large as the last row, so any split prefix would mark every full list. Firing on the wider lower bound, under which a flood from a split prefix pages nobody. Clearing on the wider upper bound, under which a neighbour's ordinary traffic holds an alert for good.
