# The default budget deleted history on a disk with room

**Symptom.** After an upgrade, a history above 36% of its disk lost its oldest minutes, and then hours and bills. Three more cases had the same cause:

| Case, with default settings | Deleted at |
| --- | --- |
| A shard is added to a machine, which divides the default | 18% of the disk for the first of two shards |
| The free space limits the budget, and 40% of that was set apart for rows that did not exist | 50% tables, with 35% of the disk free |
| Sample rows, beside small tables | 24% of the disk |

**Cause.** One number was both the size that coarsening aims for and the size beyond which data is deleted.

**Fix.** They are two now. The default target is unchanged. The default limit is what leaves a tenth of the disk free, or 32 GiB, and never less than the target, so another program that fills the disk still deletes no bill. Tables and rows each may fill what the other leaves. A member that is receiving a snapshot states no limit, since the staged files are neither free space nor history yet.

| Rejected | Why |
| --- | --- |
| Record the size at the upgrade as the least budget | It covers neither an added shard nor whole customer tables that outgrow the target. |
| Delete only at the reserve of 2% | A history that coarsening cannot fit would stay there for good, and one backlog takes 9 GB. |

**Tests.** `TestDefaultBudgetDeletesOnlyOnANearlyFullDisk`, and a target below the stored bytes in `TestEvictionKeepsBillsAndEveryResolvedRangeExact`.
