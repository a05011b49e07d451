# Status and the verdict with 4,000 regions

## Problem

On `global`, with 4,000 regions on three machines and half of the edges reporting, at 58508bd9:

| Call | Time | Cause |
| --- | --- | --- |
| `status` | 0.8 to 1.3 s, without the plan | Explaining the plan waited for the solver's mutex, and gave 3 MB of JSON. It never met its timeout of 0.5 s. |
| `/metrics` | 2.1 s under overload | Each of the 21 coordinators asked for that plan, and 18 discarded it. |
| `verdict` | Timeout after 30 s | Three queries and one list of edges for each region: 16,000 calls. The page asks for it in every epoch. |

Two more costs grew with the fleet, and showed only in an overloaded cluster. Each poll between coordinators scanned all sessions for the active ones (8.6% of the CPU), and each accepted connection summed the edges of all regions (4.0%). Polls multiply when members are slow, and connections when edges time out, so both fed the overload.

## Decisions

- **The plan.** With more than 256 regions, the first shard's leader explains it once an epoch, and `status` reads that copy without the mutex. A cache filled on demand would leave an operator's one call slow. The reply lists 256 regions, those with an unmet target first. Smaller fleets still get the newest plan.
- **The verdict** ranks the regions by the variance that their rates and quanta leave at the floor, and checks 64 at a time until a batch has no miss, as it already did for edges. The largest quantum of a region would rank every large region first, since its hot edges round coarsely, so the region's row carries the sum of its edges' rounding variances. Without a miss, such a check [is `unknown`](bugs/testscale-1-verdict-met-without-a-check.md). An exact verdict on all regions needs every regional table, which is history's whole work for an epoch. `all_regions=true` still does that.
- **The two scans** are cached, for 2 s and for each catalog.

## Results

| Fleet in 4,000 regions | `status` | `verdict` |
| --- | --- | --- |
| 4,000 real edges of `steady`, one shard, on a busy machine | 0.01 s | 0.14 to 0.29 s, with a median of 0.15 |
| 100,000 replayed edges, twelve shards on six machines, with about 0.08 s for a new TLS connection | 0.08 to 0.17 s | 0.9 to 2.5 s |

The goal of 0.2 s is missed for the verdict of the large fleet. It ranks 2,000 keys of three fields over all shards, and the prefixes alone take [over 0.6 s](shared-rankings.md).

With 18,000 idle regions beside 100 active ones, all three members together take 1.6 core-seconds an epoch, of which history is 0.5 and planning 0.3. 94e35a2e took 8 for 20,000. Both parts still grow with the idle regions.

## A second pass

`bench/peak -edges 100 -silent-edges 18000 -silent-regions 18000` against the same without silent edges, three epochs each on a busy machine. The idle regions added 0.8 to 1.4 core-seconds an epoch to the three members. Of 1.4 profiled, the search for the loads of edges that had never reported took 0.26, history 0.36 with a part of that search, and planning 0.33.

An edge without any load is now searched for once in each epoch, not in each view. Afterwards the regions added 0.8 to 1.1, which is within the noise. What is left is spread over history's record of idle regions, the allocator and the coverage of each view. Each walks the roster once an epoch, so a constant cost needs all three to store changes instead.

A verdict's checks now run together. With 4,000 real edges and three machines of 4 cores, it then took 0.22 to 0.37 s, including a new connection. The change's own gain was not measured, and the ranking of 2,000 prefixes over twelve shards alone still exceeds the goal.

## A third pass

The replay of `global`, with 100,000 edges in 4,000 regions, ran against six shards of one member on one machine at a load of 70 to 140. A verdict has to merge three tables of up to 256 regions and read 200,000 summaries' totals, which I estimate at 0.3 core-seconds. It took 0.75.

| Change | Core-seconds in eight verdicts, before and after |
| --- | --- |
| A table also retains a ranking of 512 rows, where a top 200 had built 2,048, and the sort rounds each estimate once | Ranking: 2.3, 1.05. A part of that belongs to the next row. |
| The fleet's check ranks exactly only the keys from the floor on, so no shard lists 24,000 rows | The selection: 0.5, 0.07. Reading the shards' tables: 1.6, 0.7. |
| All | 6.0, 3.5 |

The verdict was the same. The first call of each epoch took 0.27 to 0.62 s before. Afterwards it took 0.28 to 0.37 s at a load of 120, and 0.13 to 0.19 s at 70 to 80. The first of each of those runs took 1.2 and 0.5 s. At a load of 35, six took 0.13 to 0.18 s. The regions' check is now the longest, since its batches follow each other. It was not measured on separate machines.
