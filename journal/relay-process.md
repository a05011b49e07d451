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

## Measurements

`bench --edges 4000 --warmup 3 --epochs 2` on `steady`, alternating with 94e35a2e on an idle 32-core machine, with seeds 9100 to 9102. These runs closed a batch after 80 ms without a feed, or 600 ms after the first.

| | 94e35a2e | Relays | Goal |
| --- | --- | --- | --- |
| Summaries, MB | 14.69, 14.67, 14.64 | 5.67, 5.43, 4.77 | A third: met in one run |
| Bundles, for 20 sites | | 44.5, 40, 29 | |
| All received bytes, MB | 14.9 | 7.36, 7.08, 6.44, with 1.3 of sample rows | Missed |
| Leader's cores | 0.232, 0.196, 0.192 | 0.198, 0.209, 0.166 | A third: **missed** |
| Leader's memory, MB | 778 to 798 | 711 to 721 | |
| Samples, millions | 30.66, 30.54, 30.42 | 30.59, 30.65, 30.51 | Equal within 0.4% |
| Median freshness, s | 0.83, 0.70, 0.63 | 1.05, 1.08, 0.78 | 0.25 s more: met in two runs |
| Keys on target | 100% | 100% | Met |
| All relays: cores; GB; MB from the edges | | 0.58 to 0.70; 3.0 to 3.9; 87 | |

On a shared machine, `clients` with 1,000 edges in 5 sites sent 2.42 MB instead of 3.62, with equal samples, and was fresh after 0.44 s instead of 0.38. That is one pair of runs.

**Split bundles.** One process hosts 1,000 simulated edges, whose seals spread over 0.8 s. The batch's timeouts cut each site into two bundles, and the bytes followed the number of bundles. I had guessed that short timeouts buy freshness. They buy none while the late edges are alive, since the answer waits for those anyway. With 200 ms and 1.2 s, the run of `clients` above had one bundle for each site; with the short ones, on a busier machine, it had 14 for 5 sites and 3.13 MB. `steady` has not been measured again.

**What stands in the way of the CPU goal.** I had expected the connections and the merge to be most of the leader's work. A profile of 20 s at 3,000 edges, without polling, took 2.4 core-seconds:

| Work | Share |
| --- | --- |
| History | 16% in its writer, and more in the workers that scan tables |
| Reading the sample rows' table, which every edge fetches for itself | 12% |
| Sending to relays, including that table for every edge | 14% |
| Receiving and validating bundles | 12% |
| The scheduler | 12% |

Sample rows are new since 94e35a2e, and the two measured epochs are at the start of a run, where edges fetch that table. A relay could cache it as it does the customer map. The benchmark's polling, every 10 ms until the answer, is in both columns and does not shrink.

**Failover.** `TestRelayFailoverTime` with 200 edges in 4 sites, once, on a shared machine. Epochs without a fault were complete after 0.35 to 0.60 s.

| Within 0.1 s of a boundary | Complete after, s |
| --- | --- |
| The first relays are killed | 1.06 |
| They are cut off from the coordinators | 1.67 |
| They are paused | 1.84 |
| All relays are killed | 0.36, with no election |

**Overload.** With `global` at 2,000 edges on a machine whose load average reached 4,400, epochs took 8 s with and without relays. The coordinators then received 28 MB an epoch with relays and 17 MB without. An edge sends its summary once a feed has had no outcome for 5 s, which probably explains that. `global` has no valid measurement on processes, and nothing was run at 18,000 edges.

## The fault checker

Its estimate of port 443 twice disagreed with a pulled answer, by about 0.1%, which is the size of one quiet edge. The cause was the checker: a member of a bundle keeps its thinned reply, where another edge keeps its summary. In two runs that required each member to contribute exactly its samples, all 69 answers without a thinned member agreed, and 5 of the 9 with one did not.

## Not built

A relay forwards pull replies one by one, in shared frames. Merging them needs unrounded replies, and a tag on each member's digest.

[Later work](relay-costs.md) compressed the batches, made feeds cheaper, and removed the summaries that an overload caused.
