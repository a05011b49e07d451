# testmerge-upgrade: A merge during an upgrade applies a lost change of region from its own epoch

Found by reading, and shown on real processes. It is open, and unmarked. It is the rest of [operator-2](operator-2-merge-loses-dates.md).

**How it shows.** The upgraded first shard is restored while a shard of release 2b44958 is down. That shard returns with a change of region that the backup lacks. An epoch between the change and the merge was complete with 120 packets of 200. With both shards upgraded it was exact.

**Cause.** That release sends no dates, and before feature version 3 the catalog cannot record that a date is unknown.

**Why it was left.** Three fixes were designed, and the last was built.

| Option | Why not |
| --- | --- |
| Record the update as undated | Members of the earlier release would hold another state than their peers. |
| Omit the region from the merge, so that the operator repeats it | If nobody does, every later epoch is wrong too. |
| Refuse the merge until the upgrade has finished | The two shards would exchange no revocation until then. |

**The attempt.** The first shard refused only a merge without dates that changes a region. Each form ran once on real processes with two shards.

1. The refusal alone left no wrong answer, but never ended. The upgraded shard's catalog stays at feature version 2 until it copies the first's, so it still sent no dates.
2. An upgraded shard then sent dates at any version of its catalog. After its upgrade the merge was exact on both shards: 240 of 240.

The second form was not kept:

- Until that upgrade, the shard copied no change, and `fleet remove` reported that it still accepts the revoked credential. A fleet answer lacked both its remaining edges, and the first shard's coordinators refused the region. Today the merge ends that within seconds.
- By reading, a merge with dates raises the catalog to feature version 3. A third shard of release 2b44958 could then copy no change either. Waiting for every shard would prolong the first fault.

**Test.** [`merge_during_upgrade_misdates_region.py`](../process-tests.md), in the group `open`.
