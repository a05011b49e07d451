# testrejoin-2: the mark of lost hosts omitted the confirmation's own epoch

- **Found by:** the review of repeated joins.
- **How it showed:** a host shut down 2 s before `fleet confirm --ignore-unknown`. That epoch was complete with 0 of 1,000 packets.
- **Cause:** the span's exclusive end was the current epoch. The model's checker had the same end.
- **Fix:** the span includes the current epoch, in the checker too.
- **Tests:** `TestRestoreMarksTheRegionsOfJoinTokensUntilItsConfirmation` and [`leaving_host_never_repeats_join.py --same-epoch`](../process-tests.md).
- **Cost:** one more partial epoch after a recovery of a cluster with a join token.
