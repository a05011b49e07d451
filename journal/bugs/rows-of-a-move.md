# The sample rows of a move's minute were late or lost

**Found by** seeds 20285 and 20771 of the model test. The second was first excused in the model, which was wrong: rows cannot be recomputed.

**Trigger.** An edge sends a minute's rows up to 80 s after its first epoch, to its present shard, which forwards the epochs from before a move. The previous shard is unreachable by then.

**Symptoms.** The edge took the failed forward for a missing summary, and after 60 of those retried only every 10 minutes. A host that left gave up after 5 s, and its rows were lost.

| Option | |
| --- | --- |
| Fail the leave, as for undelivered summaries | The host ends anyway, and would also stay missing. |
| Let the new shard store those epochs | It lacks the summaries' checksums, and two shards could count one edge-epoch. |
| A hinted handoff for every edge | The edge's receipt would precede the delivery, so a restore of the owner in between would cause no refill. |
| A hinted handoff for an edge that leaves, and a retry in each epoch by any other | Chosen. The hints are parts of a blob, so the store has no new command. |

**Limits.** A shard holds 64 MiB of hints, and refuses more. A restore of that shard loses those since its backup.

**Test.** The scenario `rows/rows-of-a-move-reach-a-shard-that-returns`, which lacks both hosts without the fix. The model has no exemption for it any more.
