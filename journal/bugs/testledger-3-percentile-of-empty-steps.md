# testledger-3: a percentile dropped the steps without an edge

- **Found by:** the review of the bookkeeping.
- **How it showed:** a fleet had an edge in 2 of 36 steps. The 95th percentile was an exact, complete 3,000,000 for a true 8,000.
- **Cause:** such a step has no point, and only expired steps were added to the samples.
- **Fix:** each whole step without an edge, after the cluster's first epoch, is a sample of 0 and no gap.
- **Test:** `TestStepWithoutAnEdgeIsASampleOfZero`, and [`percentile_omits_empty_steps.py`](../process-tests.md).
- **Cost:** none. A period without any edge is still refused.
