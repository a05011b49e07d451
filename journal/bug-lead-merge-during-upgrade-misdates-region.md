# A merge during an upgrade applies a lost change of region from its own epoch

Found by reading, and shown on real processes. It is open, and unmarked. It is the rest of [operator-2](bug-operator-2-merge-loses-dates.md).

**How it shows.** The upgraded first shard is restored while a shard of release 2b44958 is down. That shard returns with a change of region that the backup lacks. An epoch between the change and the merge was complete with 120 packets of 200. With both shards upgraded it was exact.

**Cause.** That release sends no dates, and before feature version 3 the catalog cannot record that a date is unknown.

**Why it was left.** I designed three fixes, and built none.

| Option | Why not |
| --- | --- |
| Record the update as undated | Members of the earlier release would hold another state than their peers. |
| Omit the region from the merge, so that the operator repeats it | If nobody does, every later epoch is wrong too. |
| Refuse the merge until the upgrade has finished | The two shards would exchange no revocation until then. |

**Test.** `test/finds/operator/merge_during_upgrade_misdates_region.py`, in the group `open`.
