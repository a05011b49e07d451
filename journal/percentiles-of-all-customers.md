# Percentiles of all customers

## Problem

`percentile` took 100 keys, because each step of each key was a `Row` of about 200 bytes with a parsed name, and each key sorted its 8,928 steps three times. A month of 300,000 customers is 2.7 billion samples. The goal is 30 s.

## Options

| Option | Why not, or why |
| --- | --- |
| Call the existing query 3,000 times | Each call proves the coverage of all steps again. |
| Precompute a day's highest steps | A month's 95th percentile discards 446 steps, and a day has 288, so no step can be dropped. A percentile also does not add over shards. |
| One pass with a heap of 447 steps for each customer | 1.6 GB for 300,000 customers, and the estimate's correction needs the steps below the rank too. Results would differ from those of a named customer. |
| Batches of customers, each step as two dense arrays | Chosen. It reuses the series' coverage, fan-out and late tables, and gives the same numbers as a named customer. |

## The limit

300,000 customers take 14.6 bytes in each of 8,928 steps: 39 GB on every shard, or 20 s at 2 GB/s. Other shards must also send 12 bytes a sample, 26 s each at 10 Gbit/s. So 30 s is barely possible with one shard, and not with several.

## Results

`BenchmarkMonth/all-percentiles`, 12,000 customers and 104 million samples, on 8 cores of a machine with a load of 50 to 400. Only the CPU times can be compared, and they are inflated too.

| Version | CPU, s |
| --- | --- |
| Dense batches, and selection instead of sorting | 41 |
| Tiles of 64 customers instead of 16, tables allocated at their size, and no test of each key in a block within the range | 32, 32 |

I did not time those three changes apart. By the profiles, the copy out of the steps fell from 6.4 s to 2.6 s. **The goal is missed:** 300,000 customers extrapolate to 800 s of CPU, or 100 s on 8 cores.

Of the 32 s, Pebble's blocks take 7, the markers and headers of the steps 5, ranking 4, garbage collection 3.7, decoding 3.2, the copy 2.6 and allocating tables 1.9. I had guessed 60 ns a sample, mostly for ranking; it is 300, mostly for reading. No part dominates. Reaching the goal needs the month stored by customer, not by step, and summed over the shards before it is asked for.

## Percentiles of links and labels

The key `edge-77+eth1` of `edge+interface` read all 4,000 edges in each step, and a label's percentile that did the same ran into the 30 s timeout. Another edge's gap was also a gap of that link. The scope is now narrowed to the keys: 2.6 s of CPU for a link, and 21 s for a label with 800 edges. Most of the latter is the labels of each edge, which every step looks up again.

Five-minute steps of autonomous systems are not recorded beyond the two days of minutes. `--source rows` reaches 30 days, which is not a whole calendar month.

## A provider's networks for 30 days

That query reads sample rows, for a scope of some edges. `BenchmarkCount/provider`, six hours, 400 of 4,000 edges:

| Part | CPU before, s | Grows with the range | Change |
| --- | --- | --- | --- |
| Summing the edges' sections | 2.7 | Yes: 320 s for 30 days, far beyond the timeout | Skipped beyond 8 Mi edge-epochs. The markers' totals are sums and maxima over more edges, so they bound the scope's. |
| A second scan for the selected total | About half of the scans | Up to the limit on rows | Without a filter or keys, the first scan's tables have it. |
| Searching a bitmap of edges for each row | 7.9 | Up to the limit on rows | An uncompressed copy for large chunks |
| All | 34 | | 12.5 after |

The markers take 0.06 s for six hours, so 8 s for 30 days, and the scan at most about twice that of six hours. That is about 30 s of CPU and 4 s on 8 cores, against a goal of 2 s. A month of rows, 37 GB, was not generated.

## A second profile

The same benchmark on 6 cores, at a load of 100 to 250, took 10.8 s and 30.9 s of CPU. Of that, Pebble's blocks took 7.4 s (2.0 of them to fill its cache), decoding 3.4, garbage collection 3.5, ranking 3.9 (1.6 of them for the upper bounds), the copy 2.5, opening the steps 2.5 and allocating tables 1.6. Pooling the tables could save at most a sixth, and skipping the upper bounds of low steps a twentieth. Neither was built, since 30 s on 8 cores needs a factor of over 3.

One hour of a provider's links took 0.81 s and 2.3 s of CPU on 6 cores. Reading the columns is 44% of the scan, of which zstd is 31 points; selecting the edges, with its two columns, is 25%, and summing by key 24%. Every row of the fleet is decoded for a tenth of the edges, since chunks are not ordered by edge. Only such an order, or a coarser tier, would give the missing factor.

## A third pass

The benchmark's store had compressed, unpacked tables, unlike a replica's. A table of over 32,768 customers takes 6 bytes for each, so a month of 300,000 is 15 GB and not 39. These are a real coordinator's CPU seconds for 37,500 customers and 30 days, on 6 cores at a load of 100 to 130, one run each. Every version gave the same file.

| Change | CPU, s |
| --- | --- |
| None | 69.6 |
| Blocks are decoded into the dense counts, without a table of entries | 48.7 |
| The rank is selected among the largest steps, and a test without a root skips the other steps' bounds | 38.6 |
| The copy writes whole cache lines, at a stride that spreads them over the cache's sets; steps with equal coverage are not united again | 30.3 |
| A loop of its own decodes runs of unrounded keys | 26.6 |

Three alternating runs with 100,000 customers on 8 cores of an idle machine took 45, 50 and 43 s before, and 25, 29 and 28 s after. The CPU fell from 157 to 181 s to 82 to 104. On 4 cores the new version took 26, 31 and 36 s, hardly longer.

I had expected 40 ns a sample, and all cores busy. Goroutine profiles showed three quarters of the readers waiting for the locks of Pebble's block cache, which has only four shards if it is small. The cache now has a larger nominal size, of which the excess is reserved. At a load of 50 to 70, two alternating runs took 32 and 46 s without that, and 17 and 28 s with it.

**The goal is still missed:** 300,000 customers extrapolate to 50 to 85 s on 8 cores, and that size was not generated. The limit of this layout is about 30 ns a sample, or 80 s of CPU: 10 ns to read, 5 to decode, 5 to copy and 10 to rank. It takes 90.

Of 21 s in a profile, Pebble's blocks took 4.3, decoding 3.9, ranking 2.9, the copy 1.9, markers and headers 1.8, and allocation and collection 3.3. Larger blocks in Pebble would save most of the first, but slow every read of one key, and are untried. So is reading the next batch while one is ranked.
