# testscans-3 to -5: a repeated alert, an unmarked region and a false error

**Found by** the review of the fixes of late alerts. Its scripts have been [replaced](../process-tests.md).

## testscans-3: a delivered alert was repeated as a late one

**Symptom.** Alertmanager accepted an alert, and refused the next post before the next step. After the flood, the alert fired again with `late="true"`.

**Cause.** A step read only the last attempt to deliver.

**Fix.** Each attempt keeps the firings that earlier ones have delivered, while they are listed as unsent.

**Tests.** `TestDeliveredFiringIsNotRepeatedIfTheNextPostFails` and [`delivered_alert_is_repeated.py`](../process-tests.md).

## testscans-4: a cut-off shard showed a region as empty and complete

**Symptom.** A region had lost its edges, and gained one while the shard was cut off. The fleet view gave it 0 packets, and marked only the total.

**Cause.** A region without a row in the view's epoch got an empty one, without the flag of the other rows.

**Fix.** It takes `roster_unconfirmed` from the epoch's other rows.

**Tests.** `TestRegionWithoutARowIsPartialIfTheRosterIsUnconfirmed` and [`cut_off_shard_shows_empty_region.py`](../process-tests.md).

## testscans-5: a late edge and another's restart gave a false error

**Symptom.** An idle edge was 40 s late, and a busy one restarted meanwhile. A rule on `dst_addr` had the error about late traffic for 10 minutes, without a flood.

**Cause.** The fix of testbook-2 charged the restarted edge's whole total, although its table had arrived.

**Fix.** An edge whose table the leader has is charged the largest count in that.

**Tests.** `TestEdgeWithoutSamplesIsNoErrorIfItsTableIsCalm` and [`late_edge_blames_restarted_edge.py`](../process-tests.md).

**What remains.** The leader keeps tables for a minute. After a longer delay or a change of leader, or with more than four such edges, the rule cannot rule out a flood and still has the error.
