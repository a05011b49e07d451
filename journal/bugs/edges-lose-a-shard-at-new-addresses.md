# Edges never find a shard that is recovered at new addresses

Found by the review of the recovery, on real processes.

## How it showed

A shard of three with 30 edges lost its site. Its machines were reissued at new addresses, restored and activated as the manual says. `status` showed a leader, two followers and 0 of 30 edges, for good. The manual did not mention it. Each edge needed an edited credential and a restart, within the day for which it retains its summaries.

An edge was stranded in the same way if its region had moved to a shard that was lost together with the move.

## Cause

An edge learns addresses only from the coordinators that it reaches, and dials only its own shard. That sufficed for the replacement of one machine at a time. With a control shard, a shard within one site is the advised layout, so all its addresses change together.

## Fix

The configuration lists the other shards' addresses. An edge without a leader asks one of them every 20 s for the addresses of its own shard, on a connection that it then closes.

| Option | Result |
| --- | --- |
| Document the manual repair | Rejected. It is one edit and one restart for each of thousands of edges, and a late one loses counts. |
| Open an ordinary stream to the first shard, which redirects its guests | Rejected by reasoning. During every outage of a shard, the control shard would hold a stream for each of its edges on each member, beyond its limit on open files. |
| One call on its own connection | Chosen. 4,000 edges without a leader make 200 handshakes a second, over all other coordinators and away from the boundary. That figure is calculated. |

## Remains

A cluster of one shard without a witness has nobody to ask, and an edge of release 94e35a2e does not ask. A join token's addresses must still be updated.

## Tests

The scenarios `edges-find-a-shard-at-new-addresses`, `edges-find-the-first-shard-through-a-witness` and `edges-return-from-a-shard-that-the-backup-lacks`. Each failed with `no_summary` before the fix.
`limit-edges-lose-the-only-shard-at-new-addresses` shows what remains.

On real processes with the fix, the last edge had the new addresses 30 s after the activation. After 78 s all 30 were connected, and every epoch was complete and exact.
