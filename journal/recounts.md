# Recounts

## Problem

An edge resolves each sample's customer on the packet path, and its summary keeps only the result. Without a leader it used the map that it had, or none, so a later map could not be applied. The testers saw 0 of 300 packets for a customer of a reinstalled edge, and only bounds for the changed customers of a cut-off one.

## Options

Only the chosen one was built. The others were judged by the summary's format.

| Option | For | Against |
| --- | --- | --- |
| Exact counts by destination, spliced into the summary | Small on an edge with few addresses | It gives no `customer+src_prefix`, which is pushed by default, and no count sketch. |
| Thinned counts by destination, spliced in | Bounded | A table has no probability of its own, and its one compaction variance is per entry, which merging into customers breaks. |
| Samples in the held payload | One file | They would fill the spool's unlimited half early, and coarsen the summaries of every long outage. |
| **Samples in a second spool; seal the whole epoch again** | Any schema, and no change of the protocol | Its room limits a busy edge. |

## Decision

A summary may be replaced only if it was never sent, so the edge holds those that it seals without a leader. The hold has no replacement if the clock is known to be right, and the next leader's first message releases it. A failover so waits for no second clock.

A record that exceeds its room is thinned only on an edge without any configuration, which has nothing else by customer. Elsewhere thinning would widen the bounds of unchanged customers and ports, so the epoch falls back to [the bounds](late-customer-maps.md).

Sample rows are admitted by their summary's checksum, and are spooled before the recount. A record that amends them would not survive a power loss, as that spool is not synced. The second summary therefore takes the checksum of the first, through four bytes of its instance ID, which nothing reads.

Records yield to summaries: a full or failed disk deletes them all.

## Cost

`BenchmarkRecord`, on a loaded machine: 3.2 bytes and 0.3 µs for each sample at the seal, and 0.5 µs at the recount. The first is paid only without a leader, with one more sync. Half of the default room, 128 MiB, holds an hour at 100,000 samples an epoch, and a day at 4,000. The packet path gains one store for a sample with a named customer. A recount of that whole half delays the edge's next live summaries by about 20 s, by calculation.

## Wrong guess

The first version inferred "the clock needs no check" from the age of its confirmation. In virtual time the process's uptime is negative, so every summary passed, and a test of drift failed. The payload now states it.

## What remains

- A cut-off shard acknowledges summaries under its old map, and those cannot be replaced.
- A configuration lists no schema that has ended, and its map may be deleted.
- A sample has the ID of a named customer, and no name.
- Pulls and sample rows keep the customers of the first count.
