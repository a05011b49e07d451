# Followers that do not merge

## Problem

All three members of a shard merged every epoch, so that any could answer. With several shards on a machine, two thirds of its merging was repeated work.

## Options

| Subject | Option | Result |
| --- | --- | --- |
| Barrier | The leader runs it for the follower | Two round trips in sequence. |
| | The follower runs its own while it asks the leader, and asks again if the reply is older | Chosen: one round trip. |
| Repeated reads | The follower caches each reply by request and catalog, and uses it while its barrier shows no later revision | Chosen. A revision names the same summaries on every replica. |
| A slow leader | Merge locally after 25 ms | Every follower would merge every epoch. |
| | After twice the leader's longest recent delay, from 250 ms to 1 s | Chosen at first. In a flood all three members then merged; see [slow-leader.md](slow-leader.md). |
| An epoch without summaries | The follower answers, since there is nothing to merge | A wrong guess. Listing 6,000 missing edges for each poll cost a follower 1.8 core-seconds an epoch. It now uses the cached reply too. |
| A shard changes between the rounds of a top | Start again, once | Any straggler doubled the rounds. A second change was ignored, so a complete answer could omit its largest key. |
| | Look up 32 spare keys, and start again only if the added traffic could lift another key into the rows | Chosen: two rounds in place of four. A complete answer gets a third attempt. |

Over 18 shards of `steady` (`BenchmarkTopAcrossShards`), a top 10 takes one round for customers and ports, and two for source prefixes, whose leading keys are not among every shard's first 128.

## Measurements

`bench/follower-reads`: 4,000 edges of `clients`, and 200 clients that send 2,000 queries a second to the two followers, on loopback. Each coordinator has 3 cores. Both versions ran at once on separate cores, which they swapped between three runs of 6 epochs. The clients repeat 1,200 requests, which favors the cache.

| | Every member merges (b365764) | The leader merges |
| --- | --- | --- |
| Worst freshness, s | 2.29, 1.58, 1.67 | 1.81, 1.51, 1.37 |
| Median freshness, s | 1.32, 1.31, 1.06 | 1.63, 1.34, 1.24 |
| Top 100, p50, ms | 1.6, 1.5, 1.4 | 1.6, 1.5, 1.4 |
| Top 100, p99, ms | 17, 10, 8.5 | 120, 17, 14 |
| Leader, core-seconds an epoch | 8.1, 7.2, 6.6 | 6.8, 6.2, 5.8 |
| Busier follower | 9.5, 8.5, 8.1 | 8.1, 7.8, 7.1 |

The p99 was worse. In a further run, reads over 8 ms were most frequent in an epoch's first 1.3 s, and as frequent for the fleet, whose tops are cached, as for regions. That points at the barrier's round trip to a busy leader, and not at the forwarding.

Three more runs, with a later build, compared three variants in pairs:

| Run | b365764: top p99, ms | The leader merges | The same, without the barrier's ranks |
| --- | --- | --- | --- |
| 1 | 43 | 209 | |
| 2 | | 11 | 11 |
| 3 | 10 | | 15 |

In both series the first run was the slowest for both versions, and 5 to 7 times worse for this one. The cause was not found. The ranks gain nothing measurable on loopback. They stay, because their purpose is a follower that lags behind a slow link ([read-barrier.md](read-barrier.md)), which these runs lack.
