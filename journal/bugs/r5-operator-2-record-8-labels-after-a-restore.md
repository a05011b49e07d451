# operator-2, record-8: answers by a declared label were complete and wrong after a restore

**Found by** the testers of the operator's tools and of the record of answers.

**Symptom.** After a restore of shard 0, edges were counted under the labels of the backup: for up to 10 minutes, or until a restart if the edge no longer had any.

**Cause.** `declareLabels` repeated only on a timer, and returned for good after an empty set.

**Fix.** An edge declares its labels, also none, whenever a configuration has other activations than its previous one. That precedes the confirmation for every edge that is connected.

**Test.** `TestProceduresChangeNoAnswerOrListing`, which fails without the signal.

**Cost.** One call from each edge after a recovery. A declaration after every configuration, as suggested, would cost that at each new map or address.

**What remains.** An edge that is down during the recovery has the backup's labels until it returns. Labels apply to the past, so its answers are then right again, unless it never returns.
