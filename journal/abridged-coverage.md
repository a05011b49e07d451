# Abridged lists of missing edges

## Problem

At 100,000 edges, [the loss of a machine under 500 dashboards](where-the-time-goes.md#at-the-limits-on-six-machines) overloaded the cluster until the dashboards stopped. Every answer named every missing edge: each shard encoded its list in every round, and the asking coordinator decoded, joined and encoded them again.

`bench/peak` reproduces that on one machine, with 200 edges that report and 100,000 that do not.

## Options

| Option | Verdict |
| --- | --- |
| Refuse a long list, with a hint at `omit=missing` | Dashboards would fail at the moment at which they are needed. |
| Share one encoded list among the answers | Each would still send 4 MB, which is 1 GB/s for 250 queries a second. |
| One gap for a whole shard or region | It covers an absent shard, but not one that is late and lacks a random part of its edges, which is how the overload spread. |
| A paged list | It needs a stable revision between pages. `expand=missing` in the queue of large queries, and `region=`, give the same names. |
| **Name ten edges of each reason, and count the rest** | Chosen. `covered_ids` still names the covered edges exactly. |

A scope of up to 5,000 edges is never abridged, so programs for the first target's 4,000 see no change. Degraded edges follow the same rule, since a flood can degrade all of them. Each reason keeps some names, so code that looks for a reason works on either form. A shard abridges once for each revision. Alerts need the names, and still get whole lists.

A range is abridged only after the shards' lists are joined, because an edge that has moved has a gap in two of them.

## Results

`bench/peak -edges 200 -silent-edges 100000 -shards 3 -cores 1 -dashboards 500 -kill`, which kills one of three simulated machines. Each column is one run of three epochs on a busy shared machine. Without dashboards, the coordinators take 5 to 6 core-seconds an epoch.

| | Before | Abridged lists | With all later changes |
| --- | --- | --- | --- |
| The machine's load average | About 16 | Not recorded | 230 |
| Bytes of an answer | 4.2 M | 5.7 k | 5.7 k |
| Queries answered, of 7,500 due | 2,888 | 7,499 | 7,498 |
| Their median and p99, s | 10.6, 22.6 | 0.006, 0.60 | 0.029, 4.1 |
| Freshness, s | Over 5 | 0.41 to 0.52 | 0.9 to 2.2 |
| All coordinators, core-s an epoch | 49 to 75, at their limit | 22 to 27 | 13 to 17 |

The unanswered ones in the last two columns are errors of the connection, probably to a killed coordinator. After abridging, the union of the shards' bitmaps took 0.66 ms of each query, since 4,000 regions make thousands of runs. The answers of one revision now share it. Its own gain was not measured apart from the other later changes, which include the [budget](query-budget.md).

## What still grows

- `covered_ids` has a range for each run of covered edges. Its text is shared, but each answer sends it.
- A shard classifies its missing edges once for each revision and dimension that is read.
- A range, the fleet view and alerts build whole lists.

The run with 100,000 reporting edges has not been repeated.
