# testranks-3: a late flood from a split prefix gave neither an alert nor an error

- **Found by:** the review of the [fix for split prefixes](testdates-1-split-prefix-hides-a-key.md).
- **How it showed:** the minority of a /24 flooded while the shard was down. Its rule had no error afterwards, as it has for the same flood on time.
- **Cause:** a late evaluation discarded its errors, because the newest epoch shows those of the rule. This one depends on the epoch's traffic.
- **Fix:** the evaluation keeps the epoch, and the rule has the error for 10 minutes, as long as a late alert fires. The same holds for a minute of history, whose `max_omitted_estimate` is now scaled to the mean as its rows are.
- **Tests:** `TestLateFloodFromASplitPrefixGivesItsRuleAnError`, and [`late_split_flood_has_no_error.py`](../process-tests.md).
- **Cost:** two fields in a rule's evaluation, `split_epoch` and `split_at`.

**Lead, not reproduced.** A summary that arrives between the two rankings of a derived rule can give this error without a split prefix, if it brings a new key over the threshold. That key then fires in the next step. Skipping the second ranking's keys without a split loss was rejected on paper: it has only one further row, so a key that does own a split prefix could lose its error.
