# A removal that a shard copies late: the other shards omit its summaries

**Found by** the work on the replicas, in an instrumented campaign with seed 3102, 100 edges and two shards.

**Symptom.** Ten running edges, a whole region, were removed while their shard had no leader. Its next leader acknowledged eight summaries before it copied the removal. For the rest of the run, the first shard's coordinators refused that region and epoch as having no edge, while those of the edges' shard counted it. If the edges are the last of their shard, the fleet's answer is complete and short: 1 instead of 11 in the test.

**Cause.** Such a shard [delays the removal](../catalog-dates.md) past its summaries, but only in its own copy of the catalog. A coordinator asks only the shards that have an edge of the scope in its own copy.

**Fix.** The shard's catalog lists the edges whose ends it has delayed, and its leader sends those ends to the first shard until a change with `delayed_ends` returns. That change raises the end in every copy. The first shard ignores an end if the edge has been corrected, or the shard recovered, since the sender's version. It needs feature version 3.

| Option | Why not |
| --- | --- |
| Drop the summaries | They are acknowledged. |
| Also ask the shards without an edge | Every answer would depend on them for good. Series, splits and pulls each read the roster too. |
| Mark the answers until the shard has copied the removal | The removal of a dead shard's edges would no longer make answers complete. |

**Tests.** `TestEveryShardCountsTheSummariesThatHaveDelayedARemoval`, which fails without the fix, and `TestDelayedEndReachesEveryShard`.

**Cost.** One more change for each delayed removal. An answer for those epochs can turn from complete to partial, if the edge had stopped. `remove --as-of` corrects that, as it did for the edge's own shard.

**What remains.** Until the two shards are connected, the others end the edge where the operator removed it, and cannot know more. `TestKnownBugSummaryAfterARemovalIsOmittedUntilItsShardReturns` shows that.

## Dates that a shard widens to its summaries

**Found by** reading, and then reproduced in the test cluster: the second shard stored a leave and then a later summary while the first was down. The first shard's coordinator afterwards omitted that summary for good.

**Cause.** A shard widens the date of a copied leave, `--as-of`, `--since` or merge to its stored summaries, and only a delayed removal was passed on.

**Fix.** The shard's copy of the change lists those edges, and they take the same path, which now carries both dates. Two more faults were on that path. It extended only the records that end with the newest, which suits a removal, but a departure ends each record at its own start. And a shard forgot its end when that of another owner of a moved edge returned, even an earlier one.

**Tests.** `TestEveryShardCountsTheSummaryThatHasDelayedALeave`, which fails without the fix, `TestShardListsTheCopiedDatesThatItHasWidened` and `TestWidenedDatesReachEveryShard`.

**Cost.** One more change for each widened date. As for a removal, the other shards learn of it only once the owner reaches the first.

**Before feature version 3** nothing is listed; [a comparison](testunits-6-dates-widened-during-upgrade.md) passes those dates on.

**Rejected.** Sending the edge's records whole, as a merge does. Shards prune at different times, so the receiver would need to unite two timelines.

## The checker

It required every coordinator to count such a summary from its acknowledgement on, which no system can during the partition. It now exempts only the other shards' coordinators, and only until the injector has seen every shard expect the edge. That wait fails after 90 s.

The same campaign reported one summary as undelivered. Two clocks of the edge's shard were an hour ahead, so by most of its coordinators the epoch had ended before the edge started. An edge seals nothing for such an epoch, which stays marked as missing. The checker had inferred a seal from the next measurement. It no longer does so for the epochs that overlap a lead of two clocks. A summary that was sent must still be answered.

## Fixed by fences

From feature version 4, a removal stays pending until its owner has stated the edge's last summary, so no shard ends the edge before another. See [the fences](../edge-fences.md). That is the option rejected above, with its cost: the removal of a dead shard's edges no longer makes answers complete. The expected failure is now `TestRemovedEdgeIsMissingUntilItsShardReturns`, and the checker has lost its exemption.
