# Late customer maps

## Problem

A summary states the digest of its customer map, and a table of another digest than the epoch's was left out whole. An edge that was cut off during `customers set`, a paused relay or a cut-off shard so cost every count by customer for good, also for customers that the change left alone. The testers showed 0 of 1,940 packets for such a customer.

## Options

None of the rejected ones was built. They were judged by what they can promise.

| Option | Unchanged customer | Changed customer | Why not |
| --- | --- | --- | --- |
| Let each edge apply a map from its own date | Exact | Exact under another date | An answer would have no one map, and a dropped customer would still be billed. |
| Wait for every edge before a map applies | Exact | Exact | One dead edge blocks every change. |
| Keep the changed keys, with their sum as excess and loss | Bounds widen on both sides | Estimate near the truth | Excess has no per-key form, so every lower bound would fall, and alerts need those. |
| **Omit the customers that lost addresses; their sum is undecided loss** | Exact, and complete if asked for alone | Bounds hold | Chosen. |

## Decision

`customer.CompareOwners` finds the losing and gaining customers in one pass over both maps, with nested prefixes, ports and `none`. The schema stores both sets, since old maps are deleted. A pending map that is replaced passes its sets on, because an edge may count under it.

The omitted sum first went into `interval.Scope.Undecided`, which history and the replies of shards already carried. That widened the bounds of unchanged customers who share an address, so it now has the field `Reassigned`. A customer who was changed within two days, or later, also gets the undecided fragments of shared addresses in its upper bound. In return, unchanged customers no longer get those in a range over several maps.

The two days bound the maps that a query must consider. An edge that is cut off for longer has lost its first day anyway.

A customer's token [does not get that sum](bugs/r5-tstate-3-token-reads-other-traffic.md).

## Wrong guess

The first version changed only the coordinators, and the script of the cut-off edge still failed. That edge had received the new schema and not its map, and counted under the empty one. It now keeps its previous map.

## What remains

A cut-off edge now [counts again](recounts.md), so this applies where it cannot. Pulls and count sketches still lack such an edge. Sample rows have it only under a filter by one unchanged customer. A renamed customer loses all its addresses to the new name, so its counts are only bounded.
