# testcuts-5: a rollback discarded the spooled summaries with cut-off samples

Found by the review of cut-off headers.

**How it showed.** After the documented return to the old release, each epoch of the outage stayed `no_summary`, and the edge logged `flags is 518`.

**Cause.** The edge chose the flags 256 and 512 when it sealed, from the last configuration, and a refusal as invalid was final.

**Fix.** After such a refusal the edge sends the summary once more, with those samples as loss. Converting whenever the configuration lacks `AcceptsAmbiguity` was rejected: a shard that has stored the original would see a conflict.

**Tests.** `TestInvalidSummaryIsSentOnceMoreWithoutAmbiguity`, `TestConvertedSummaryEqualsOneSealedWithoutAmbiguity` and [`rollback_with_spool.py`](../process-tests.md).

**Cost.** Each such summary is sent twice, and its edge is degraded in that epoch. Pulls of the epoch lack the edge, since its samples have the original's digest.
