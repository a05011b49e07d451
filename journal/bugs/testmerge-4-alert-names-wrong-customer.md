# After a restore, alerts named the wrong customer

ID: testmerge-4. Found by the review of the merges.

**How it showed.** After a restore had lost a customer map, alerts fired for the key `#2`. After a map with other IDs, or a renumbering merge, they fired for a customer without traffic. They were marked as partial.

**Cause.** The reports of standing queries have customer IDs, which the leader named by its newest map. That is right only if the edge's map is one of the catalog's. Edges that keep a lost map until the confirmation (testtools-3) made that period longer.

**Fix.** A report lists the digests of its maps. If no schema names one of them, the rules that read customers ignore its rises of the IDs that the restored map lacks or a merge has changed, have an error, and pull the epoch in place of its tables, which marks the edge. Other rules use the report as before.

**What failed.** The first fix ignored every rise by customer under such a map, and said nothing. The review of the fix (testagain-2) showed that one lost map then silenced those rules for the whole fleet ([`restore_blinds_customer_rules.py`](../process-tests.md)). A later map only appends customers, so the restored map's IDs hold.

**Remains.** If the restore has also lost a merge that renumbered the backup's customers, those IDs do not hold, and an alert can name the wrong customer, marked as partial. `TestKnownBugFloodUnderALostMapFiresForNoCustomerOrTheWrongOne` shows that, and the miss of a customer that only the lost map has.

**Test.** `TestCustomerRulesIgnoreCountsUnderAnUnknownMap`, and [`alert_names_wrong_customer.py`](../process-tests.md) in both forms.

**Cost.** 10 bytes in each report of a cluster with a customer map. Until a lost map is repeated, or the roster is confirmed, rules miss the customers that only it has, and rules by customer that need whole epochs do not fire. An edge of release 2b44958 states no digest, and is read as before.

## Since activation

Nothing renumbers customers, and a restored shard takes no summary until the confirmation, before which the lost map returns. See [activation](../activation.md).
