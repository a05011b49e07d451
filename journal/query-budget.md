# Summaries before queries

## Problem

[Queues](api-limits.md#admission-by-cost) limit how many reads run at once, by a guess of their cost from their parameters. The guess failed twice in [one overload](where-the-time-goes.md#at-the-limits-on-six-machines): a small query listed 75,000 missing edges, or merged an epoch that had left the cache. The limits were also per process, while seven coordinators shared a machine. [Abridged lists](abridged-coverage.md) remove the first case, but any costly query could take its place.

## Options

| Option | Verdict |
| --- | --- |
| More classes by parameters | The cost depends on the cluster's state, which the parameters do not show. |
| Query threads with a low priority in the kernel | Not tried. A starved thread would hold Go's locks and delay the collector's pauses, and so stop ingest too. |
| Refuse queries while an epoch is late | An epoch is late for as long as a shard is down, which is when answers matter most. |
| A fixed limit at all times | It would idle two thirds of the cores of a healthy cluster. |
| **Charge measured time, and limit it while summaries need the cores** | Chosen |

Go has no CPU time for a goroutine, so the charge is the wall time of the sections that only compute. On contended cores that overstates the CPU, which throttles queries further just when it should.

The signal is the fleet's, not the process's: a follower has no ingest of its own to be late with, but shares its machine with other shards' leaders. A cheap call from another coordinator never waits for budget, because its caller would time out and name the whole shard as missing. The caller pays for it instead.

A wrong first version charged every query its whole wall time. When the default epoch changes, dozens of small queries wait for one shard's first view, and each paid for it. With 500 dashboards, 495 of 6,923 were then refused. A class of small queries is now charged once for the time in which any of them computes.

## Results

4,000 real edges of `steady` on eight 8-core machines, and three coordinators on 4 cores each. 200 clients asked back to back for a top of 9,000 to 9,999 prefixes (`bench/peak -client`, with `-path`). Each row is one run of four epochs, and freshness without clients was 0.21 to 0.41 s.

| | Freshness, s | Answers | Their p99 |
| --- | --- | --- | --- |
| Without the budget | 0.48, 0.74, 0.42, 0.63 | 9,418 | 1.7 s |
| With it | 0.42, 0.43, 0.37, 0.42 | 10,209 | 1.4 s |

The run without it had another leader, and a `status` and two verdicts beside it. So the budget keeps the answer near its usual time at no visible cost, but this load did not overload the cluster without it either. Recovery from a real overload is not measured.

An attempt to show that on one machine showed no difference: six coordinators with 2 cores each, pinned to 4 cores in all, have budgets that sum to half of those. It did show that 3 ns a byte undercharged the encoding of long lists, which is now measured like the rest.

The rounds of pulls are outside this budget, and have their own limits. So are the shared selections of rankings.
