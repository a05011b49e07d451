# Summing only the keys that history keeps

## Problem

In `global` with 4,000 edges and 72,000 customers, an epoch has 10.5 million entries. Its record took 1,060 ms and its share of a minute 160: 240 to decode, 250 to hash, 290 to round, 115 for coverage and 100 to encode. Source prefixes hardly repeat within a region: the largest ones have 1.6 million entries and 1.34 million keys, and keep at most 4,096 each.

## The limit

Each entry must be decoded for its region, at 19 to 23 ns: 200 to 240 ms. Each of the 1.9 million entries that are kept must be sorted, encoded, and read again for its minute, at about 130 ns together: 250 ms. The goal, a quarter of 1,220 ms, is below their sum. It therefore needs fewer stored tables, and a decoding that the merge shares.

## What was built

- **Presampling.** A region's entries are decoded once. One pass adds their sizes to at most 131,072 cells, by a hash of the key. A second selects a key with the probability of its cell over a threshold below the final one, and only those keys are summed. A cell is at least each of its keys, so a large key is exact however thinly it is spread, which sampling the entries would not give. Each pass takes 3 to 4 ns an entry.
- **Coverage once for a region,** and not for each of its five tables, and without the weights of key lists, which history does not store.
- **A region of up to four edges merges** its sorted tables, and needs no hash and no sort.
- **The fleet's sum reuses the regions' decoded entries,** for pairs and for an epoch without running sums.

Single runs of `go run ./bench/merge -history -scenario global -customers 72000` on a busy machine, in CPU ms. The first three ran at the same time.

| Change, cumulative | Epoch | Minute | Stored MB of an epoch |
| --- | --- | --- | --- |
| f132f11e | 1,090 | 1,034 | 22.5 |
| Presampling, coverage once, and the reused entries | 794 | 938 | 22.5 |
| The merge of small regions, and survivors written in one pass | 779 | 880 | 22.4 |
| The fleet's epochs rounded to its floor (removed; see below) | 741 | 786 | 17.4 |
| [Packed counts](history-packed-counts.md) | 686 | 744 | 12.9 |

Presampling alone took the sums and their rounding from 8.4 to 5.4 s over 18 epochs of `global`. On `steady`, whose keys repeat within a region, it raised them from 3.0 to 3.3 s.

The final code, in three pairs of simultaneous runs with 4,000 edges on a busy machine:

| Scenario | Epoch, ms: f132f11e | After | Minute, ms: f132f11e | After | MB of an epoch and of a minute |
| --- | --- | --- | --- | --- | --- |
| `global` | 1,030, 956, 1,183 | 727, 721, 817 | 977, 851, 1,036 | 861, 904, 920 | 22.5 and 17.3, then 17.6 and 13.8 |
| The same with `-late` | 1,495, 1,427, 1,320 | 884, 966, 1,005 | 882, 787, 913 | 1,069, 1,012, 930 | The same |
| `steady`, 20 regions | 465, 391, 472 | 411, 290, 439 | 438, 405, 464 | 429, 439, 490 | 10.3 and 6.8, then 9.9 and 6.4 |
| `steady`, 2,000 regions | 780, 760, 670 | 402, 445, 449 | 785, 768, 918 | 869, 790, 783 | 13.6 and 12.7, then 11.7 and 10.5 |

So the writer takes 0.74 of its time on `global`, against a goal of 0.25. [Compactions](history-compactions.md) and [second records](history-overload.md) fell besides, which this benchmark omits. The bounds of regional prefixes above the floor are 1% wider from epochs and 3% wider from minutes, through packing. Those of smaller ones are unchanged.

## The leader's memory at 12,000 edges

The leader peaked at 2,542 MiB, against 94e35a2e's 1,637. The suspect was the batched poller, but even 12,163 goroutines had only 49 MiB of stacks, and no sample had over 59. Heap profiles every two seconds put the peak in the second and third epochs, after which the process fell to 1,200 MiB. Of 1,218 MB of live heap, history held 523: 265 in decoded keys, and about 110 in the fleet's sum. It retained every region's decoded entries of a dimension for that sum, and `append` had allocated 1,337 MB in growing them. The collector's headroom then doubled what was live.

Now at most 4.2 million entries are retained, their slice grows by the known count, and a large sum without presampling decodes one table at a time. The three changes were not measured alone. A larger dimension is decoded twice.

`bench/members/run.sh` with 12,000 edges on 16 cores, spools in memory, and two fleets of 4,000 on the other 16:

| Code | Seed | The leader's peak MiB | Three members' | The leader's ms | Three members' |
| --- | --- | --- | --- | --- | --- |
| Before, while profiled | 9510 | 2,187 | 3,048 | 5,368 | 7,014 |
| After | 9530 | 1,961 | 2,767 | 5,245 | 6,546 |
| After | 9532 | 1,222 | 2,005 | 4,140 | 5,179 |

**The worse run is still above 94e35a2e's single one,** and was not profiled. The first epochs probably still decide it: the fleet's sum has every distinct key, and `tls` keeps 91 MB of read buffers. A further run after the change (seed 9520) timed out on a host that kept the processors waiting for 997 s. Its starved leader had reached 2,272 MiB; its largest heap profile had summaries and log entries, and only 4 MB of decoded keys.

## What failed

- **Fewer keys in the fleet's epochs.** A threshold of a tenth of the floor, with at least 65,536 keys, saved 5 MB and a tenth of the time, and changed no bound above the floor. I took the rest for noise, and landed it. But a `count` over a minute of a prefix between a tenth of the floor and the floor went from ±4.1% to ±9.7%, since such a key is small in some of its epochs. It is removed.
- **Presampling the fleet.** Most of its entries belong to keys that survive, so the two passes are added to the hashing: 7.3 against 4.2 s over 18 late epochs of `steady`. It made a backlog slower, which only a profile of an outage showed.
- **Presampling many customers or ports.** An array by value took 3.0 against 4.0 s.
- **Hashing a block of keys before each pass.** I suspected that a store with an unknown address held up the next load. It took 5 to 6 ns an entry in place of 3 to 5.

## Not built

| Option | Estimate | Why not |
| --- | --- | --- |
| The merge leaves each entry its index in the fleet's sums | Saves the decoding, for 14 bytes an entry | 350 MB for a shard of `global`, and a backlog has no merge. |
| No regional tables of an epoch; minutes summed from the summaries | About 0.45 of f132f11e | A series of one region of 200 edges in 10-second steps would read 36,000 summaries, in about 1.5 s. The cutoff would have to wait for whole minutes, in the state machine. |
| The same only for regions of up to four edges | A further 15% on `global` | The same rule for the cutoff, and a series by a region's label would take 5 times as long. |

## The disk of `global`

One hour of that dataset, which repeats six epochs, gave these sizes. A shard of the full `global` has 4.17 times its edges, regions and customers. The last column scales all but the fleet's rounded tables and the regions' archive by that, so it is an extrapolation.

| Level | MB of a period | GB over its retention | Six full shards, GB |
| --- | --- | --- | --- |
| Minute | 13.7 | 40 | 800 |
| Five minutes | 1.15 | 20 | 510 |
| Hour | 25.1 | 18 | 350 |
| Archive | 3.9 | 37 | 480 |
| Epochs, and days (guessed) | 17.6, 38 | 6 | 130 |
| All | | 121; 75 after 30 days | 2,270; 1,500 after 30 days |

The same projection from one minute gives 127 and 72 GB, and gave 204 and 104 GB at f132f11e. Whole customers are 1,040 GB of the 2,270. The default budget of a 2 TB disk, 1.2 TB, therefore holds them, and coarsens the other tables about four times.
