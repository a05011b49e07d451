# core-2 and K7: the backlog after an outage

**Found by** the review of the core. K7 was a documented limit.

**Symptom.** After an outage of 24 epochs with a retention of 3, 26 epochs were stored, and that fell by one in 10 s. At 4,000 edges, an outage of two hours would fill all three disks.

**Cause.** The cutoff passed two stored epochs in each command, with one command an epoch. Credits ignored the stored bytes.

**Fix.** The leader repeats the command until the cutoff is at its target. A higher constant would make replicas diverge. The cutoff still waits for history, so an edge whose backfill is past the retention gets no credit while over 30 surplus epochs are stored.

That alone would have turned a full disk into lost data. Once the cutoff has caught up, the rest of the backlog is late, and above 8 GiB the store closes the oldest minutes (K7). Edges with small summaries get 16 credits at a time and run ahead, so they would close minutes that the others have yet to send. From 6 GiB after the slowest edge's epoch, the others therefore wait for it. An edge that gets only retries for a minute stops counting as the slowest.

**Tests.** `TestCutoffCatchesUpWithABacklog`, `TestBackfillWaitsForSpace`. No run has made an edge wait at 6 GiB.

**Cost.** A lowered `retention` now takes effect within seconds.

## An edge that returns later

An edge that was not connected while over 8 GiB of later late summaries were stored still lost its oldest minutes. A minute's late tables were rebuilt from all its late summaries, so deleting those had to close the minute.

**Fix.** In feature version 3, the store deletes them without closing it. Their edges move to the epoch's own index, with checksums, so the existing handling of a resend after the retention keeps them counted once. Before the next rebuild, history copies the minute's late tables, and each rebuild is then that copy plus the later summaries. Both steps can be repeated after a change of leader.

| Option | Why not |
| --- | --- |
| Add to the late tables in place | A rebuild takes several commands, so an interrupted one would add twice. |
| Copy at the deletion | The state machine would copy tables for every minute, although most get no further summary. |
| Refuse new late summaries for a time instead | The store would stay full for a day, while spools overflow. |

**Tests.** `TestFullLateStoreAcceptsAnEdgeWithinTheDay` and `TestCompactedLateSummariesAreCountedOnce`. With the limit of 8 GiB set to 0, a scenario for the model cut seven hosts off for five minutes, and reconnected them one at a time among random steps. Of 34 seeds, with 842 copies, 33 passed, and the other passed once the model had its [correction for restores](K31-checker-allowances.md).

**At the real limit.** In [`late_summaries_past_limit.py`](../process-tests.md), eight real edges deliver 8.5 GiB of prepared spools to one coordinator. A ninth then delivers the oldest ten minutes, and one of the eight repeats them.

| Coordinator | The ninth edge's 60 summaries | The 60 repeated ones | Counts |
| --- | --- | --- | --- |
| Release 2b44958 | Expired | Expired | 420 packets short |
| With the fix | Accepted | Duplicates | Exact, also after SIGKILL |

The disk had 8.7 GiB. The script's cluster counts only ports. With source prefixes, history recorded at most 2.4 epochs of 960,000 entries a second on a loaded machine, and that run was ended early. Its first version also had no live edge, so the cutoff had not passed the first spools, and they were not late.

**Cost.** 8 bytes for each late summary. A minute that gets a summary after its compaction has its late tables twice, and is rounded once more for each compaction. A second host's other bytes no longer withdraw a compacted summary; ranges name the edge as degraded.
