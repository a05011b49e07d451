# The relay's process: channels, routes and batches

## Problem

A quiet edge costs its leader about 90 µs an epoch in TCP, TLS and gRPC, and 18 kB for each of three connections. One process could open 20,000 files. A site's table saves the bytes and the merge, but only a process at the site can remove the connections. That process must not become a point of failure or of trust.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| A relay's identity | A record of its own in the catalog, with a token, an address and a public key | A flag on an edge's record: every stolen edge credential could then distort its site, and a relay could not run apart from an edge. |
| Authentication from end to end | An HMAC on each message, under a key from the token's hash and two nonces | TLS tunneled through the relay: the coordinator would keep every handshake and buffer that a relay should remove. Signatures: an estimated 50 µs for each record, about what the connection had cost. |
| The end of a channel | Carries no status; the edge then dials the coordinator | Authenticated statuses: a coordinator has no key for an edge that it does not know, and a forged removal would make a host join again. |
| Connections from an edge to its relay | One for each coordinator | One for all: it saves the relay two thirds of its connections, but makes the links share state. |
| The unit of failover | Each link by itself | The whole edge: it needs a rule for "the relay has no leader", which every election would trigger in the whole fleet. |
| Standby channels through the second relay | None | They double the coordinators' sessions, and save two round trips in a failover. |
| Who detects a relay that is cut off | The relay, from pings to all coordinators, which its waiting edges cause | The edge, by a timeout on its acknowledgement: a leader that takes 2 s to commit would then get every summary besides every bundle, and every edge's handshake. |
| When a batch closes | When the edges of the epoch before have fed, or after a quiet time once half have | A time after the boundary: it needs the relay's clock, and costs that time in every epoch. A quiet time from the first feed: one edge whose clock is ahead makes all others stragglers. |
| A refused member | Its edge sends the summary | An outcome for each case in the bundle's path: conflicts, moves, fences and late epochs already have their rules on the summary's path. |

The stored hash of an edge's token now keys its channels. Whoever has a backup and also a relay's credential can therefore report as the edges of that relay's region. A second stored secret would have needed every enrolled edge to register it.
