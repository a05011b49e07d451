# A further shard that was lost without a backup had no procedure

Found by the review of the operator's tools, by reading.

**How it showed.** Reissued coordinators have no data and never form a group, and a region moves only between running shards.

**Cause.** Only `init` creates a group, and the manual did not say how to get another for an existing shard.

**Fix.** The manual has a procedure, and no code has changed. `init --add-shard` in a copy of the cluster's directory writes an empty group with the same members. `recover force` gives it a term above the lost one, and makes it wait for the first shard's moves and revocations.

**Tests.** `TestShardWithoutABackupMarksItsLostHistory`, and [`shard_lost_without_backup.py`](../process-tests.md), also with `--shared`.

**What failed.** I first repeated the original `init` into a new directory. That seeds every shard with the catalog of another cluster, so the first shard refused its calls.

**Rejected.** Letting `recover force` accept an empty directory. On the wrong machine, that would supersede a shard that still has its data.

## Since activation

`recover empty` replaces the procedure with a scratch directory, and also works for shard 0. See [activation](../activation.md).

It first refused a shard that was added after every remaining backup, since no catalog had its members. `--members` now declares them.
