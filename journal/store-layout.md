# What the state machine stores

## Problem

`(epoch, edge)` must be write-once across retries and failovers. Queries need the coverage of any retained epoch at once, and the apply loop, which is one goroutine, is on the path of every acknowledgement.

These choices were made by reasoning. Their alternatives were not built.

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Summaries or merged tables? | The summaries, as sent. Merged tables are a [cache](epoch-cache.md). | Merging in the state machine puts 0.4 core-s on the apply loop, needs identical floating-point sums on every replica, and cannot take a conflicted edge out again. |
| How is a first summary recognized? | A Roaring bitmap for each epoch, in memory and stored with each command. | A database read for each summary. The bitmap also gives the coverage and the revision. |
| How is a duplicate recognized? | By comparing the stored bytes. | A stored digest adds a hash to every summary, to speed up the rare repeated one. |
| What does a conflict do? | It keeps the first summary and marks the edge, through the log. | A refusal by the leader alone would be forgotten at failover, and the answer would look complete. |
| How do readers see the state? | An immutable value, published after each command. | A lock would make the apply loop wait for queries. |
| How is the catalog stored? | As its list of changes, replayed at start. | As one value, each enrolment would rewrite the whole roster, and other shards could not copy it in steps. |
| What limits retention? | Two epochs for each command, never past the highest epoch, and never ahead of history. | A cutoff from the leader's clock alone lets one wrong clock erase everything. |

## Measured

- Applying an epoch of 4,000 summaries and its history takes 0.1 to 0.2 s on a busy shared machine, spread over about 100 entries.
- A change copies the catalog, which is linear in the fleet. Enrolling 100,000 edges on 8 shards in batches of 5,000 took 19 s, nearly all of it the client writing credentials. The first shard's leader used 5 core-s, and the other coordinators 2 to 3.
- `status` scanned the roster once for each shard. The catalog now counts edges by region, and `status` takes 8 ms at 100,000 edges.

[replica-storage.md](replica-storage.md#checkpoints) covers write and space amplification.

## Wrong guess: the highest epoch guards retention

The cutoff was to stay `retention` behind both the clock and the highest accepted epoch, on the view that an edge's clock is independent of the coordinators'. A fault test stepped two coordinators and some edges an hour ahead together, as one bad time source would. One summary then moved the highest epoch, and four epochs that were under 15 minutes old were deleted. No real epoch counted as live either, so none was merged ahead.

The leader now leaves as many stored epochs as `retention` has, which needs no clock, and live epochs ignore those ahead of the clock. Changes to the catalog still wait for the future epoch, because an epoch that has a summary must keep its roster.
