# What is left of the bytes, the CPU and the delay with relays

## Problem

On `steady` at 4,000 edges, relays left 0.41 of release 94e35a2e's bytes and 0.75 of its CPU, against goals of a third. They added 0.3 s to freshness, against 0.25 s.

## Result

`bench/members/run.sh BINARY 4000` with three epochs of warm-up, alternating 94e35a2e and fef3e8a1 with `--relays`, on 32 virtual AMD EPYC cores. Seeds are 9331 to 9333. The relays' bytes are the mean of the last six epochs, which have one whole minute of rows and one new table for them.

| | 94e35a2e | Relays | Goal |
| --- | --- | --- | --- |
| Received, MB an epoch | 14.94; 14.95; 14.97 | 4.71; *7.04*; 4.70 | A third: met, 0.315 |
| CPU of all members, ms an epoch | 3,550; 2,775; 2,722 | 1,730; *6,946*; 1,583 | A third: **missed**, 0.49 and 0.58 |
| The leader's | 2,175; 1,961; 1,926 | 1,033; *4,275*; 965 | |
| Median freshness, s | 0.75; 0.71; 0.73 | 0.78; *over 20*; 0.79 | 0.25 s more: met |
| Samples, millions | 30.67; 30.54; 30.64 | 30.68; *35.3*; 30.70 | Equal |
| Bundles for 20 sites | | 20; *58*; 20 | |
| Seconds that the processors waited for their host | 2; 59; 4 | 19; *1,455*; 30 | |

In the second run with relays, the host withheld over a quarter of the machine. Up to 342 edges were missing, although the last live summary arrived after 2.8 s. Stalled edges that sealed their epochs as missing would explain that, but the logs were not kept. The CPU includes cuts in history and in the direct path that landed in the same hours, and the earlier 0.75 was measured on 16 cores.

One site of 1,000 real edges of `steady` sent two bundles in every epoch, and no summary. It met every target, and its lowest group of intervals held 97.5%.

**`global` on real processes has not met its 0.72.** Two pairs of `bench --scenario global --edges 500 --warmup 4 --epochs 6` ran on a machine with a load average above 100, where direct epochs took 1.4 and 2.1 s.

| Seed | Received, MB: direct, relays | Ratio | Ratio of the stored bytes | Bundles an epoch |
| --- | --- | --- | --- | --- |
| 9301 | 5.49, 4.00 | 0.73 | 0.66 | 6.5 |
| 9303 | 5.34, 4.93 | 0.92 | 0.78 | 19.3 |

The bytes follow the number of bundles, so starved edges split their sites. Some epochs also received 1.5 MB more than was stored, probably from bundles that were sealed again after a failover. No run on an idle machine exists.

After the new feed, `simulate --relays --edges 400 --regions 2 --epochs 4 --seed 9340` met every target on `steady` and `clients`. The lowest groups of intervals held 97.3% and 97.8%.

## Where the bytes went

Bundles of a simulation, seed 1, epochs 4 and 5. Wire bytes are from a replay of those, and rows from real edges.

| Bytes for each edge and epoch | Before | After |
| --- | --- | --- |
| The site's tables: 340 entries, of which 206 are prefixes and 28 pairs | 770 | 770 |
| The record: about 100 of headers, 13 of key lists, and 43 keys in the cut tables | 280 | 195 with the next row |
| The record's tag, channel and framing | 22 | |
| Hints, probes, pings and TLS, at 1,000 real edges | 5 to 28 | 5 to 20 |
| The call of sample rows beyond its payload, at 1,000 real edges | 16 | The payload shrinks by 10% too |

A third of the release is 1,240 bytes. Sample rows, which that release lacks, take 160 to 250 of them.

| Option | Gain | Verdict |
| --- | --- | --- |
| **Zstandard over a batch, without the site's tables** | Records alone: 280 to 160 bytes at the fastest level, 155 at the default and 149 at the best. Decoding takes 0.24 µs each. | Built. A site's edges share their map, rate, quanta and large keys. The tags still cover the edges' own bytes, and the store is unchanged. |
| The same over the tables | 0.2% | They are already coded. |
| **Rows wait up to 300 ms at the relay** | With compression, a minute's calls at 1,000 edges took 1.10 MB for 1.21 MB of payload, instead of 1.40 for 1.31. | Built |
| The request for the rows' table waits too | Not measured | Reverted: both directions share a timeout of 1 s, which two deferrals and two distant round trips exceed. |
| One tag for a bundle, the XOR of its members' | 16 bytes | Not built. One edge with a wrong tag would void its site's bundle, and nobody could name it. |
| A header that states only differences | Less than compression | Not built. It is a second format of the header. |

## Where the CPU goes

One profile of all three members over a minute: a replay of those bundles, on a machine with a load average above 50. It has no hints, sample rows or polls.

| Work | ms an epoch |
| --- | --- |
| History | 228 |
| Raft, its log and apply; its gRPC; flushes and compactions | 172; 68; 95 |
| The merge | 133 |
| The scheduler and the collector | 185 |
| Planning, of which key lists are two thirds | 75 |
| **Validating bundles** | 70 |
| **Receiving, tags and acknowledgements** | 58 |
| **Sending to relays** | 50 |
| **The relays' connections** | 32 |
| The rest | 89 |
| Total | 1,255 |

A third of the release is about 1,000 ms. What is specific to relays is 210 ms, and each follower takes 207 ms, nearly all for the log and its own ticks. **Even free relays would leave more than a third**, before rows and polls. I had expected the messages for each edge on three members to matter. An idle channel costs a follower one probe a minute, and those already share a batch.

Two small changes followed, which this profile could not resolve: a record is parsed once instead of twice, and acknowledgements are not compressed, which had taken 15 ms.

## Where the delay went

A feed was a summary without rounding: sorted, bit-packed, and decoded twice. All of that is between the boundary and the answer, and none of it leaves the site.

| µs for each edge, `BenchmarkSitesOf200Edges` | Sorted and packed | Unsorted, aligned to bytes |
| --- | --- | --- |
| The edge's encoding, beside 275 for its summary | 607 | 167 |
| The relay's validation | 194 | 83 |
| The relay's sums and seal | 512 | 422 |
| Bytes within the site, at 1,000 edges, kB | 27 | 53 |

The second column also has a branch-free compaction of pairs, which fell from 115 to 31 µs, and skips the slope code of small keys, 76 to 57 µs.

**Not built: adding each feed as it arrives.** It would take 72% of the seal off the path, which is about 30 ms for 200 edges. It gains that only if the feeds are spread over as long, and needs a second path for a bundle that loses a member.

## A slow leader

An edge sent its summary after 5 s without an outcome, so an overloaded leader got every summary besides every bundle. It also validated a bundle before it read the next ping, and a relay gives up a coordinator that is silent for 5 s.

| Option | Verdict |
| --- | --- |
| A timeout of 20 s, as for a summary | A relay that drops feeds would make every epoch late by that. |
| A timeout from the last epoch's delay | The first slow epoch still doubles, which is when an overload begins. |
| **The edge asks, with a clock probe whose reply names its pending record** | The probe follows the bundle, so a leader that reads late answers late. The reply is authenticated. With a commit of 7 s, 3 edges cause 3 acknowledgements instead of 6. |

## Floods: not built

In `flood-all` at 200 edges, a limited summary has 13.3 kB and 5,820 entries. 3,860 of those, or 66%, are unlisted keys at the coarse quantum, and spoofed keys do not repeat among edges. If a bundle kept 0.29 of the rest, it would still have 0.76 of the direct bytes. A third needs a coarse quantum several times as large, which hides the new prefix that an operator then looks for. It would also take key lists and exempt keys in a site's tables, and feeds of 100,000 entries.

## Merged pull replies: not built

A reply is already rounded to about 320 bytes and a share of 800 kB. Adding replies at a relay needs unrounded ones, a tag on each member's digest, and a wait for the site's slowest edge within a pull's 1.5 s. Pulls are now batched at the coordinator, and a relay's batches are compressed. No measurement has shown that replies are the limit after that.

## Replaying relays

| Option | Verdict |
| --- | --- |
| Prepared feeds through real relays | At 100,000 edges, about 8 GB of feeds for two epochs, and a minute of CPU at each boundary. A dozen load machines would then set the freshness. |
| **Prepared bundles through a replayed relay** | The coordinators get the same frames. The file grows by the bundles, and also serves a direct replay. A bundle cannot lose a member, so the unreachable edges are fixed when it is prepared. |

Three quarters of a preparation draw and count the samples, with or without relays. The simulation now seals a site after its last edge, and so never holds a fleet's feeds.
