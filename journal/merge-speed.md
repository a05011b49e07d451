# Merging an epoch

On 4-core coordinators with 4,000 edges, every summary had arrived 0.3 s after the boundary, but decoding and merging took another 0.5 s, with as much system time as user time. The merge allocated 400 MB an epoch, and a first touch of a page costs about 10 us on those virtual machines.

Figures are from `go test ./internal/query -bench 'Merge|DecodeEpoch'` with `GOMAXPROCS=4`, on a shared 32-core AMD EPYC virtual machine under heavy load. It has no performance counters, so cache misses are inferred from profiles. Compare figures only within a table.

## Roofline

The benchmark's epoch has 18 MB and 8.2 M entries. About 7.5 M are in the three single-field dimensions, which every replica merges at once. About half of those are prefixes. The result has 0.76 M entries, or 37 MB.

| Work | Least cost | For the epoch |
| --- | --- | --- |
| Decoding: about 100 instructions an entry, no cache miss | 10 ns an entry | 75 ms |
| Adding a customer or a port to an array in the second-level cache | 2 ns | 8 ms |
| Adding a prefix to a hash table in that cache | 5 ns | 20 ms |
| Sorting and writing the result | 30 ns a key | 25 ms |
| **Sum** | | **about 130 ms of CPU** |
| If each prefix also misses the cache twice, at 50 to 100 ns | | 350 to 700 ms more |

The last row decides the design. The old merge took 211 ms on the idle machine and 460 to 690 ms on the loaded one, while decoding took 160 ms on both. The real coordinators behave like the loaded machine.

## Designs

1. **Regions first** (the old one). A hash table for each region, sorted and retained; the fleet is the sum of the regions.
2. **The fleet directly.** One large hash table for each worker, in reused memory, then a parallel sample sort. A region is merged only when it is read.
3. **Windows.** As 2, but a table is sorted and set aside at 32,768 keys, so that it stays in the cache.
4. **Ranges** (chosen). Workers decode to 16 bytes an entry and scatter the entries into up to 256 ranges of keys. Each range is then hashed, sorted and added to the previous table within the cache, and written once.

Three alternating runs. Four rounds is how a live epoch is merged.

| Design | One round: CPU, ms | Four rounds: CPU, ms | Wall, ms | Allocated | Retained | Last 40 summaries and ranking, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 583, 618, 629 | 746, 764, 777 | 330, 330, 354 | 386 MB | 195 MiB | 37, 38, 39 |
| 2 | 489, 579, 583 | 584, 635, 653 | 281, 295, 316 | 127 MB | 57 MiB | 29, 33, 36 |
| **4** | 283, 293, 345 | 333, 400, 489 | 169, 179, 211 | 131 MB | 57 MiB | 13, 16, 17 |

Design 3 was measured on one core beside 2: 501 to 583 ms against 479 to 645 ms for one round, and 543 to 621 ms against 638 to 758 ms for four. It saved misses in the hash table, and spent them again on sorting twice and on gathering 48-byte entries.

The guess was that design 2 would be enough, if a separate loop overlapped its cache misses. It fixed the allocation, but half of its time was still two random reads.

With 20,000 edges and `GOMAXPROCS=8`, in four rounds:

| Design | CPU, s | Wall, s | Allocated | Retained | Validation on the leader, CPU s |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.2, 3.2, 3.8 | 0.90, 0.94, 1.20 | 1,200 MB | 834 MiB | 0.82, 0.90, 0.95 |
| **4** | 1.7, 1.9, 2.0 | 0.64, 0.72, 0.92 | 223 MB | 153 MiB | 0.53, 0.57, 0.66 |

## What each change gains

| Change | Gain | Cost |
| --- | --- | --- |
| No tables for regions, and reused buffers (design 2) | A third of the allocation and of the retained memory; 17% of the CPU | The first query of a region takes 5 to 7 ms. The buffers, about 20 bytes for each prefix of a round, stay allocated. |
| Entries of one table share their `Counts` by level and size code | Validation from 157, 201, 205 ms to 108, 118, 146 ms. Only 11% of entries still compute their variances. | An exact table shares almost none. |
| Ranges, with the shared `Counts` (design 4 against 2) | 37% of the CPU in four rounds, 49% in one | |
| Tables as blocks of 256 entries, with sums and maxima | No pass to count the result. A top 100 reads about 100 blocks, not 2,700. It was not measured apart from the ranges. | History copies its tables to and from blocks: a day's top 100 took 175 ms against 141 ms, in one noisy run. |

## Without gain

- Ranges of 8,192 or 32,768 entries instead of 16,384: within 5%. 65,536 was 12% slower.
- Loading 256 `Counts` ahead instead of 64: within 2%.
- A limit of 4 M entries on a retained buffer. One worker passed it, and allocated 400 MB an epoch again.

## What is left

One round costs about 300 ms against the roofline's 130 ms. The profile is flat: decoding 40%, loading the scattered entries and their `Counts` 15%, hashing 12%, scattering 10%, and the rest sorting and writing. Each further round copies the fleet's table, for about 35 ms of CPU. Sharing unchanged blocks between rounds would help only a round of fewer than about five summaries, since each touches a quarter of the blocks.
