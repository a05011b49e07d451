# K31: allowances of the checkers

**Found by** reading the checkers. Each allowance excused more than its cause, and so could hide a cluster that stays partial or refuses for good.

| Allowance | Before | Now |
| --- | --- | --- |
| `test/faults`: `roster_unconfirmed`, or a stale roster in a refusal, after a rollback | For the rest of the run | Until 10 s after the confirmation |
| The same, at a shard other than the first | Always | During a fault of coordinators, links or the catalog and for 10 s after it, or beside a request that took 0.5 s, which shows that polls can time out |
| `test/model`: a refusal while a shard is down or cut off | Always | Never with status 500. Not at a shard that is up and has delivered counts of an edge that spans the read, unless its queue is full. |
| A leave that is dated by its arrival | Only if the edge sent its last epoch as `clock_offset` | Unchanged, since that is its cause |

The narrower checks found no bug of the product. Two stricter versions reported refusals that the manual allows. Exports that wait for the other shard fill a coordinator's queue, and a series is refused if one of its steps has only that shard's edges.

**A wrong allowance.** Seeds 5 and 16 failed after a restore. A repeated enrollment is expected from the end of the backup's summaries, since an uncertain start is dated early. The shard's edges had been silent, so that preceded the host's start, and the host was missing in three further epochs. The model took the host's start for the limit, and derived too few covered epochs from it. It now allows the epoch that `status` states as unconfirmed.

**What remains.** The model still excuses `roster_unconfirmed` whenever a shard is down or cut off. Each of its shards has join tokens, so either could have an unknown host.
