# K15: a conflict after the retention is not marked

- **Found by:** the work on late summaries, and reproduced by the review of the known bugs.
- **How it showed:** a second host with the same credential delivered after the retention. It got a conflict, and the range stayed complete without its traffic.
- **Cause:** that outcome changed no state. A summary without a checksum was taken to equal any other.
- **Fix:** from feature version 3, the conflict goes into the epoch's late index. The late tables then name the edge as degraded, and the answer has `load_unknown`. A resend that cannot be compared is a conflict too.
- **Test:** `TestOtherBytesAfterTheRetentionAreNotAcknowledged`, `TestConflictAfterTheRetentionChangesNothingInTheSecondFeatureVersion`, `TestConflictAfterTheRetentionMakesRangesPartial`.
- **Cost:** the first summary stays in the counts, since history cannot subtract it. After an upgrade from b365764, a true resend of one of its summaries after the retention makes that epoch partial.
- **Tried and rejected:** refusing a resend without a checksum as expired. The answer would stay complete. Naming the edge as missing was built first: the total then exceeds that of the covered edge-epochs, which every checker relies on.
