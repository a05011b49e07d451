# History within a disk budget, for thousands of regions

## Problem

Each region had a fixed number of keys, and every customer. With `steady` at 4,000 edges, 2,000 regions stored 51.7 MB an epoch and 128 MB a minute, against 12.1 and 8.0 MB for 20 regions: about 470 to 660 GB for 30 days. Nothing limited the disk, and a region without any summary still had five tables a direction.

## Decisions

**The threshold is the contract's error at the region's floor.** A key above the floor is then never rounded, and a key that is absent from one part gains at most that error. The rule applies only as far as regions exceed 32: they share the keys of 32, and a table takes the lower of the two thresholds. So small clusters store exactly what they did.

- *Fill the budget* was rejected: a 2 TB disk would then cost the CPU of 1 TB of tables. Bytes in the log are history's main cost on followers.
- *No regional epoch tables*, with minutes summed from summaries, would save most of the remaining cost. It needs a cutoff that moves by whole minutes, a second read path for regional ranges, and six epochs in memory. Not built.

**Regional customers are whole while they are few** (524,288 entries an epoch, or at most 32 regions). A whole day needs whole epochs, which at 2,000 regions would be an estimated 18 MB an epoch: more than the summaries. Instead, a rounded day is summed from minutes. Rounding variances add, in proportion to the thresholds: 0.2 floors of an epoch for epochs, 0.6 for minutes, and 36 for hours. Leaving out the hours narrows a small customer's bounds by the square root of 36.8/0.8, about 7 times, and stores nothing more.

**Two controls.** Coarsening acts on a projection from the last period of each level, so it starts in the first minute and not when the disk is full. Eviction acts on measured bytes, and is the guarantee. Both are commands of the leader, so replicas cannot diverge.

- Feedback on the measured size alone reacts after days, and then overshoots, since hours are measured once an hour. Each size is therefore stored with its coarsening, and scaled.
- Coarsening stops once rounded tables are a quarter of the budget. Without that, whole customer tables beyond the budget would ruin all precision and gain nothing.
- The smallest member's budget for everything would let one typing error delete 13 months of bills on all replicas. The median for everything would fill the smallest disk. Minutes and hours follow the smallest, and billing data the majority.

**The archive is a second level of hours,** with smaller tables. Thinning the hours in place would need a rewrite or thousands of range deletions an hour. Autonomous systems are answered from 65,536 prefixes an hour by today's database, like any other range. A table by system would be narrower for small systems, but fixes the database of its time, and needs a second path in the query engine.

**Idle regions** are one record for each direction. Deriving their gaps from the roster when reading would store nothing, but a roll-up would then hold a newer roster than its marker states, and a late change of the roster would be applied twice. With a late summary, that can make a partial answer complete.

**A rounded key takes 6 bytes beside its key,** in place of about 11. Its deviation is at least 6%, so 7 significant bits lose nothing. Keys that were never rounded keep the long form, so that history and a live answer still agree on them.

**The first 5% of the budget is not coarsened.** The first version coarsened from the first minute, so a benchmark's precision depended on the free disk of its machine.

## Measurements

`go run ./bench/merge -history -regions 2000`, single runs on a busy machine. The bytes repeat; the times vary by a third.

| Change, cumulative | Epoch, MB | Minute, MB | Epoch, ms | Minute, ms | 30 days, GB |
| --- | --- | --- | --- | --- | --- |
| Before | 51.7 | 128.2 | 1,260 to 1,540 | 8,400 to 10,200 | 470 to 660 (estimated) |
| Thresholds from the floor; one iterator for each part; no lookup for each table of a new period | 20.4 | 19.0 | 1,050 to 1,080 | 2,600 to 2,800 | 85 |
| A quarter of the shared keys in an epoch; small sums hashed, not dense; regions in key order | 18.7 | 18.9 | 660 | 2,140 | |
| Short entries; no seek to the next table | 13.5 | 12.6 | 620 to 690 | 800 to 850 | 58 |
| 20 regions, before and after | 12.1, 10.2 | 8.0, 6.7 | 330, 370 | 500, 320 | 43, 36 |

In 200 of the 2,000 regions, all 1,023 keys above the floor were on target over two minutes, from epochs and from minutes. That run repeats six distinct epochs.

A wrong guess: reading the regions in key order did not make the roll-up's seeks cheap. They were still 40% of a minute, although the iterator already stood at the key, so the seek is now skipped.

| Case | Before | After |
| --- | --- | --- |
| 20,000 idle regions, an epoch (`BenchmarkIdleRegions`, one core of a loaded machine) | 4.2 s, 14 MB | 0.11 s, 0.8 MB |
| A day's backlog of two edges (`BenchmarkBacklogOfADay`) | Minutes, as reported | 48 s with remembered markers; 14 s with at most 256 jobs a plan and a moving cutoff |
| A bill of 720 hours of 300,000 customers (`BenchmarkBillOfAMonth`, 4 cores of a loaded machine, without the API) | Five-minute tables after 30 days | 25 s; 15 s once each table is allocated at the size of the previous ones |

## What stands in the way

On real clusters, 2,000 regions took 1.58, 1.58 and 1.60 times the CPU of 20. The goal is 1.5. Of a leader's 0.75 s of history in an epoch, a third decodes and sums the summaries again by region, a quarter rounds, and a fifth builds the coverage of 10,000 tables. The live merge has only the fleet's single fields, which history does reuse. Dropping regional pairs in favor of sample rows would remove two of five tables, and regional minutes from summaries five of six records.

After [presampling](history-presampling.md) the goal is met. Each row is a pair of runs of `bench/members/run.sh` with 4,000 edges, at once on the same 16 cores, beside 12,000 edges on the other 16. No edge was missing. The first row's 54 GB is unexplained; `bench` extrapolates it from 9 epochs.

| Seed | Three members, ms: 20 regions | 2,000 | Ratio | GB for 30 days: 20 regions | 2,000 |
| --- | --- | --- | --- | --- | --- |
| 9511 | 2,956 | 3,494 | 1.18 | 54 | 50 |
| 9540 | 3,045 | 3,424 | 1.12 | 35 | 48 |
| 9542 | 2,402 | 2,805 | 1.17 | 35 | 49 |

A refill of 40 minutes healed at 21.7, 21.7 and 19.5 times real time on 4 cores, beside two other benchmarks. The goal is 25. Delivery alone ran at 21 to 24 times, and history ended 10 s after it.

The whole of `global` was not measured with these changes. Each shard stores its own whole table of customers: at 300,000 active ones, in both directions, an estimated 220 GB over all levels. Six shards on a 2 TB machine then exceed the default budget, which deletes minutes and hours [once the disk is nearly full](bugs/default-budget-deletes-on-a-disk-with-room.md). History also has no way to shed work when it lags: it reads an epoch that has left the cache from disk again, and falls further behind.
