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
