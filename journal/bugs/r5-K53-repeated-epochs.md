# K53: summaries of future epochs counted in those epochs, unmarked

**Found by** a campaign of `test/faults`. See [the first entry](future-summary-blocks-moves.md).

**Symptom.** While the clocks of an edge and of most coordinators were ahead, the shard stored summaries of epochs that had not begun. Once those arrived, they answered as complete with the traffic of another time.

**Cause.** The edge counted such an epoch again, and dropped the second summary with only a log line.

**Fix.** An edge whose clock the coordinators confirm amends each epoch that it opens and of which it retains an acknowledged summary. The answer is then degraded with `late_evidence`, as a rule before the epoch ends. No count is withdrawn.

| Option | Result |
| --- | --- |
| Amend every future epoch at once | Rejected. If all clocks fell behind for 20 s, that would mark hours of right counts for good. |
| The shard marks the epochs that it already has | Rejected. Only the coordinators' clocks would have to fall behind to mark every edge. |
| The edge marks each epoch that it counts twice | Chosen. It then has two different counts, of which one is misdated. |

**Test.** The scenario `future-summary-stays-on-its-shard`, which has lost its `may-be-wrong`.

**What remains.** An edge that is down or cut off during such an epoch, or of an earlier release, marks it late or never. Changes of the catalog still wait for those epochs.
