# testthird-1, testthird-2, testsecond-4: the record of a removed host's undelivered epochs

Found by the review of the last fixes. Both are regressions of the fix for testroster-2 and testroster-4.
The review of the second fixes found testthird-2 independently, as testsecond-4: of six removed hosts whose token had six counts left, three were refused.

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| testthird-1 | A host crashed with an undelivered summary, was removed, and started again. Each range over that epoch then had `load_unknown`, and failed any `--min-coverage`. | The host added an ended record, which never has a load, although its removed edge was missing in that epoch. | The request has `removed_edge_id`. The coordinator removes from both ends of its range the epochs in which that edge is missing, and stores nothing if none remains. | `TestEndedJoinOmitsEpochsInWhichItsRemovedEdgeIsMissing` |
| testthird-2 | With one count left in the token, 1 of 8 running hosts was refused. | The ended record and the new edge raced for that count. | The request for the ended record waits until the join has succeeded, for at most 10 s. | `TestLostEpochsWaitForTheJoinAndNameTheRemovedEdge` |

[`rejoin_makes_load_unknown.py`](../process-tests.md) shows both. Waiting without a timeout was rejected: a clone that stays refused would never report its epochs.

## After the retention

The first fix needs the index of the epoch's summaries. The record was therefore still added without a load for a clone, a lost acknowledgement,
and an epoch that is past the retention, belongs to another shard or follows the date of `fleet remove --as-of`.

The host has those epochs' summaries, so its request now states the largest totals of the whole ones. The catalog stores them with the record,
and they weigh it. `TestEndedJoinWeighsAsTheLoadThatItStates`, `TestLostEpochsWaitForTheJoinAndNameTheRemovedEdge` and the script's `--expired` show that.

| Option | Why not |
| --- | --- |
| Ask history whether the removed edge is missing | It counts an edge's gaps by period and does not date them, and the minute of a crash has both summaries and gaps. |
| Weigh the record by the removed edge | A clone's load is not its original's. |
| Deliver the summaries under the new record | After a lost acknowledgement they would count twice. |

## testprune-2: a drained host weighed nothing

The review of the fixes to pruning and corrections found that the first version stated the last summary, which before a shutdown is typically idle.
A range with 7.6% of its traffic claimed 99.75%, and passed `--min-coverage 75%`. The request now has the largest totals of its epochs.
The mean was rejected, since it is too low for a range of only the busy epochs. The share is therefore too low for the quiet ones, and the host reads
every lost summary once before it joins. `TestLostEpochsWaitForTheJoinAndNameTheRemovedEdge` and [`drained_host_weighs_nothing.py`](../process-tests.md) show it.

## Cost and limits

One field of the join request and of the catalog's record, from feature version 3. Where the record is added, the host can be missing twice
in an epoch, which lowers the shares. It has no load if none of its epochs has a whole summary that can be sent. It can take the token's last
count if the join takes more than 10 s, or from another host. A clone's epochs are marked up to 10 s later while its join is refused.
