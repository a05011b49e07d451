# One selection of keys for all coordinators

## Problem

Six 8-core machines carried the 100,000 edges of `global` in twelve shards with a quarter of their cores. Then 500 clients each sent a query every 2 s, spread over all 39 coordinators, and a quarter of the queries were a fleet-wide top 100. Within a minute every core was busy, shards lost their leaders, and no epoch could be answered. The cluster recovered by itself once the clients stopped.

The million source prefixes of that scenario are of similar size: the largest has 1.56 M packets, and the hundredth 1.18 M. The second round of the ranking therefore moves its whole budget, 16,384 rows from each shard. One such query took 0.6 to 1.3 s without other clients, against under 50 ms for customers and ports. The cache of rankings did not help:

- Each coordinator has its own, so the work is done 39 times.
- Concurrent queries do not wait for the first one.
- Each late summary voids it, and a ranking that sees one between its rounds starts again.

Once the first shard was slow, every query also scanned the whole roster for removed names (`MayBackdateEnrollment`, 3.4 core-seconds an epoch). That result is now cached.

## Options

| Option | Verdict |
| --- | --- |
| Skip the second round if all keys are below the floor, as these are by ten times | Rejected: it gives up the exact ranking of the estimates, which users get today. |
| One selection at a time in each coordinator | Not enough: 39 coordinators, at about 0.5 core-seconds for each revision. |
| Forward the whole query to one coordinator | That one would encode every answer, with its list of missing edges. |
| **One coordinator selects the keys, and each looks them up** | Chosen |

The lookup gives the rows, the coverage and the bounds, so a stale or wrong selection cannot make them wrong. It can only omit a key, and the selection carries each shard's covered edges and total, which bound that.

With it, the same 500 clients ran for twelve epochs without a failed query: the median was 33 ms and the p99 0.52 s for `top`, and freshness stayed at 2.2 s. Without clients, the median freshness fell from 3.0 to 2.2 s, since the checker's own query is such a ranking and no longer starts again. Other commits lie between those two runs.

It applies from 8,000 edges. That limit is a guess between the 4,000 of one shard and the size at which this was measured.
