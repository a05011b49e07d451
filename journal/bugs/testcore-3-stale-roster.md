# testcore-3, testcore-9: a cut-off shard trusted its roster too far

**Found by** the review of the core.

**Symptoms.** Both gave complete answers with half of the traffic.
- testcore-3: `fleet add` dated a removed name back to its removal while its shard was cut off. That shard did not mark those epochs.
- testcore-9: a coordinator started with a clock an hour ahead, and took its catalog for current during that hour.

**Cause.** A refresh vouched for every epoch up to its own, by the clock of that instant, for good.

**Fix.** A refresh that lies in the future is discarded. One that is out of date does not vouch for the epochs to which a removed name can still be dated back.

| Option | Why not |
| --- | --- |
| Fail `fleet add` until the shard has the change | The new machine would get no credential, and could not spool during the partition. |
| Keep the time of the refresh on the monotonic clock | That clock stops while a machine is suspended. |

**Tests.** `TestShardWithoutTheFirstMarksTheEpochsAfterARecentRemoval` and `TestRefreshUnderAClockThatWasAheadConfirmsNoEpoch`.

**Cost.** Without the first shard, a shard marks the epochs since the earliest removal or leave of the hour before the outage. In an autoscaled fleet that is most of the hour.

## The first 10 s after the cut

A refresh counts as current until the next is due, so a shard that had just been cut off still answered as complete for up to 10 s after `fleet add` had returned.

**Fix.** The refresh is a lease, and the writer now waits for it. An enrollment that is dated back returns once every shard has copied it, or after 10 s, by which every earlier refresh has expired. The wait is on the monotonic clock, so an offset between the shards' clocks does not shorten it.

**Rejected.** Asking the first shard in every read of such an epoch. In an autoscaled fleet that is most reads, and each would take a round trip between shards, and be partial during every election of the first shard.

**Tests.** `TestBackdatedEnrollmentOutlastsTheRefreshOfAnUnreachableShard`, and [`backdated_add_in_partition.py --immediate`](../process-tests.md).

**Cost.** While a shard is unreachable, `fleet add` of a removed name takes 10 s longer, as does a repeated `fleet add` or `fleet import`. Until the command returns, that shard can answer from the earlier roster, as it can during any change.
