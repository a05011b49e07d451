# alerts-10, 18: an entry meant different keys in different places

**Found by** the tester of alerts.

**Symptoms.** A prefix in `thresholds` or `except` of a pair was accepted and ignored (10). An alert of a listed /24 outlived its entry, and was compared with the threshold of one address (18).

**Cause.** Only the two single address fields were known to have ranges. `appliesTo` accepted any key of a rule with `above`.

**Fix.** `cutPrefix` finds the prefix of a key in every dimension that accepts one, and a standing query's table is summed over a range of tuples. A rule applies only to keys that it lists or can rank. `*+acme+10.0.0.0/8` is refused like `*+10.0.0.0/8`, and a stored one gives an error.

The same search found that an unknown label value in `thresholds` had no error: the resolver's error was dropped when two answers were merged, and `GROUP+*` was checked only for regions. An unknown name in `except` hides no flood, and stays unreported.

**Tests.** `TestPrefixEntryMeansTheSameRangeInAPair`, `TestAlertOfAPrefixEndsWithItsEntry`, `TestThresholdOfAnUnknownLabelValueIsAnError`, and the shape `pair` of `TestEveryRuleHasTheOraclesStateOrAnError`.

**Cost.** None measured.
