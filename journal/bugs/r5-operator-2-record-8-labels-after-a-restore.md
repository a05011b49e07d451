# operator-2, record-8: answers by a declared label were complete and wrong after a restore

**Found by** the testers of the operator's tools and of the record of answers.

**Symptom.** After a restore of shard 0, edges were counted under the labels of the backup: for up to 10 minutes, or until a restart if the edge no longer had any.

**Cause.** `declareLabels` repeated only on a timer, and returned for good after an empty set.

**Fix.** An edge declares its labels, also none, whenever a configuration has other activations than its previous one. That precedes the confirmation for every edge that is connected.

**Test.** `TestProceduresChangeNoAnswerOrListing`, which fails without the signal.

**Cost.** One call from each edge after a recovery. A declaration after every configuration, as suggested, would cost that at each new map or address.

## An edge that is down during the recovery

It kept the backup's labels, unmarked. No other copy exists, so the answer cannot be corrected.

The activation of shard 0 now lists every edge as unverified, if any edge declares a label. A declaration or a removal deletes it from that list. An answer that reads labels is `roster_unconfirmed` while its layer and region have such an edge, if it starts before the recovery. My first version also marked later epochs, and no alert by label would then have resolved. Test: `TestRestoreMarksAnswersByLabelUntilAnEdgeThatIsDownReturnsOrIsRemoved`.

Each edge's declaration is now a change after a recovery, so a coordinator commits concurrent ones together.

A mark that outlasts the removal was rejected: with autoscaling, every restore would make all earlier reports by label partial for good. A removed edge so keeps the backup's labels, like any lost change that nobody repeats.
