# The direct path at half the cost

The goal was 0.55 of the CPU and of the memory of 94e35a2e's three members, on `steady`, with no worse freshness. [Segments](segments.md), [decoding once](decode-once.md) and [idle connections](idle-connections.md) have entries of their own, and so has a [third attempt](leader-cpu.md), which met the goal for memory.

## Result: both goals are missed

`bench/members/run.sh BINARY 4000`, alternately on the idle machine below, two runs each. The new code has everything that landed meanwhile, including sample rows, which are on by default.

| 4,000 real edges | 94e35a2e | After | Ratio of the means |
| --- | --- | --- | --- |
| CPU of all members, ms an epoch | 3,799, 2,980 | 3,546, 3,260 | 1.00 |
| The leader's | 2,341, 1,990 | 2,653, 2,371 | 1.16 |
| A follower's | 720, 738; 560, 430 | 450, 443; 486, 403 | 0.73 |
| Peak memory of all members, MiB | 1,865, 1,864 | 1,290, 1,211 | 0.67 |
| Freshness, median and worst, s | 0.82, 0.95; 0.78, 0.86 | 0.76, 0.94; 0.68, 0.87 | 0.90, 1.00 |
| Seconds that the virtual processors waited for their host | 1, 13 | 13, 27 | |

With sample rows disabled in the code, earlier runs that were not alternated took 3,379, 2,750 and 2,839 ms, and 1,114, 1,236 and 1,274 MB. They are the variants of the table of gains, and the first is the chosen one, in a run that waited 27 s for the host. One such run of 94e35a2e took 3,795 ms and 1,912 MB. Sample rows therefore seem to take most of the CPU that these changes save, but no alternating run shows that.

There is no figure for 12,000 edges. With both versions the simulated edges' processes exited with status 2, and their logs were not kept. While the checker polled those empty epochs, the leader took 14 to 16 core-seconds an epoch, also with both.

## Where the time goes

Profiled ms an epoch, with 4,000 real edges on the same idle machine: 32 virtual AMD EPYC cores without AVX-512. One run of six epochs each. The second has no sample rows and the earlier headroom, and precedes the BMI2 decoder.

| Work | Leader, 94e35a2e | After | Follower, 94e35a2e | After | Least (e) |
| --- | --- | --- | --- | --- | --- |
| History: summing the regions | 322 | 313 | | | 0, if it shared the merge |
| History: rounding, encoding, roll-ups | 288 | 237 | | | |
| The fleet's merge | 257 | 233 | | | 200 with validation, at 31 ns an entry |
| Validation | 185 | 207 | | | |
| Reading and answering edges | 254 | 298 | 25 | 40 | 124 |
| Sending and receiving between members | 178 | 145 | 102 | 91 | 23 for AES |
| Log, apply, flush | 359 | 92 | 373 | 94 | 20 for each member |
| Polls and scrapes | 211 | 93 | 20 | 10 | |
| Plans and key lists | 42 | 88 | | | |
| Collector, scheduler, the rest | 165 | 160 | 80 | 63 | |
| **Total** | **2,262** | **1,867** | **600** | **298** | |

The members compute; they do not wait. The tail of an epoch is the leader's merge of the prefixes, on one core.

## What each change gains

Runs of one change against another differ by about 5% on the idle machine, and by much more on the busy one, so a profile's own line is given where there is one.

| Change | CPU, ms an epoch | Memory |
| --- | --- | --- |
| Segments and small memtables | About 270 less on each member | About 110 MB less on each follower |
| Direct writes, in place of `FADV_DONTNEED` | The log takes 12 to 23 on each member, instead of 55 to 73 | |
| A read of totals decodes only the key `none`. A scrape had built every region's table of customers. | Scrapes take 23 to 40, instead of 88 | 23 MB of tables and 12 MB of allocation less |
| Headroom of 1.75 epochs and 96 MiB, instead of 3 and 192 | The collector takes 191 on all members, instead of 105 | 1,114 MB instead of 1,274 |
| No goroutine for an idle connection | No gain: the collector takes 191 instead of 210, and reading 30 to 60 more | 1,114 MB instead of 1,236 |
| The merge takes the parsed summary, and a proposal holds no buffer | Not measured alone | 32 MB of buffers instead of 74, and 22 MB less allocation |
| Blocks are read with BMI2 | Validation takes 141, 121 and 135, instead of 180, 160 and 144; two more passes gain too | |
| Sums of at most 8,192 entries are hashed, and a single table is copied | Not measured alone. Scanning dense arrays took 1.4 of 39 core-seconds on `global`. | |

## Why the code before these changes cost more than 94e35a2e

Side by side on the busy machine, 37192a4f took 2% more CPU and 2% more memory over the three members, and 8% more memory on the leader. The cause is the [key lists that edges hold before a flood](flood-lists.md). Planning them sums regions a third time: 77 ms an epoch instead of 18, and 28 MB more allocation, which the headroom tripled. They also take 22 MB of downlink once, and none in the next six epochs. The 14% of a whole run, which includes the simulated edges, was not reproduced in the coordinators.

## Summing the fleet from its regions

`fleetsum.go` had [no measured gain](one-summary-path.md). CPU ms for all tables of an epoch, the median of five alternating runs:

| Regions | Backlog, with it | Without | Live epoch, with it | Without |
| --- | --- | --- | --- | --- |
| 20 | 274 | 348 | 208 | 236 |
| 2,000 | 611 | 536 | 349 | 339 |

It saved 74 of the 1,600 ms that an epoch of a backlog takes with few regions, and lost as much with many. The ranges of the live epoch overlap, and it held a further table. It is deleted.

## What stands in the way

- **Three decodings and two sums of each entry** are 750 ms of the leader's 1,870. Holding decoded entries [gained nothing](decode-once.md), and neither did [summing regions first](region-first.md). Only fewer entries, as [site tables](../docs/internals/relays.md) have, or fewer regional tables would remove them.
- **History's 12 MB an epoch** cost about 240 ms to produce, and about as much to replicate, write and flush twice on three members. Its tables of single epochs expire in order, and so could be references too. That would save about 50 ms on each member, and make a roll-up read from the disk.
- **One read and one write for each edge** take about 75 µs here, mostly in the kernel and in cache misses. Only a relay's batches remove them.
- **Sample rows** are new work, with a call from each edge in each minute. [Their cost](cost-of-sample-rows.md) has later runs.

## Second attempt

It made [threads wake less often](wakeups.md), [validation build no entries](decode-once.md#validation-without-entries), and history sum only the keys that can survive. **Both goals are still missed.**

`bench/members/run.sh`, at 8dc63ecf, with seeds 9400 to 9404. The two versions of a row ran at the same time on 16 cores each of an otherwise idle machine without AVX-512, and not alternately. No edge was missing. Each cell has the earlier version first.

| Edges, and the earlier version | Three members, ms | The leader, ms | Peak MiB | The leader's | Freshness: median; worst, s | Wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000, 94e35a2e | 3,787, 2,928 | 2,453, 2,188 | 1,822, 1,197 | 865, 696 | 1.43, 1.41; 2.25, 2.09 | 171 |
| The same, with the cores swapped | 3,012, 2,478 | 2,146, 1,880 | 1,880, 1,231 | 986, 773 | 1.26, 1.22; 1.56, 1.55 | 9 |
| The same as the first | 2,971, 2,588 | 2,115, 1,986 | 1,884, 1,205 | 960, 736 | 1.17, 1.20; 1.39, 1.60 | 3 |
| **Ratio of the means** | **0.82** | 0.90 | **0.65** | 0.78 | 1.00; 1.01 | |
| 4,000, f132f11e, against less headroom | 3,316, 2,829 | 2,516, 2,178 | 1,198, 1,303 | 735, 873 | 1.36, 1.23; 1.82, 2.11 | 9 |
| 12,000, 94e35a2e, spools in memory | 9,279, 6,734 | 5,635, 5,428 | 3,231, 3,292 | 1,637, **2,542** | 1.81, 1.77; 2.28, 2.10 | 63 |

*Less headroom* was at least 56 MiB instead of 96, and at most 100% instead of 200%. It saved a follower 20 MiB, its leader peaked higher, and it was not kept. Memory at 4,000 edges is therefore no lower than at f132f11e.

**The leader's 2.5 GB at 12,000 edges** came mainly from [history's decoded entries](history-presampling.md#the-leaders-memory-at-12000-edges). My candidates were wrong: the first key lists, the calls for sample rows, and a poll that starts a goroutine for every ready socket without a limit.

**The status 2 at 12,000 edges** was `pthread_create` failing: the machine had 32,588 of its 32,768 threads. Each hosted edge syncs a plan, a clock and its spool, and each blocked call holds a thread. With at most 64 small files written at a time, the start of 12,000 edges on a disk peaked at 17,729 threads, and no process exited in its 55 s. The leader's 14 to 16 core-seconds then were presumably the checker's polls, whose answers listed every edge; that was not profiled.

| Profiled ms an epoch, 1,000 edges in 5 regions, one run each on a busy machine | f132f11e (`perf`) | After (Go's profiler, at 623582de) |
| --- | --- | --- |
| History | 242 | 177 |
| Reading, validating and answering edges, with the calls for rows | 315 | 170 |
| The fleet's merge | 98 | 98 |
| Replication, log, apply and flush | 210 | 120 |
| Key lists, plans and rows' segments | 93 | 56 |
| Polls and scrapes | 55 | 60 |
| Collector | 53 | 30 |
| Scheduler and monitor thread, which `perf` overstates | 290 | 109 |
| **The leader, from `/proc`, in a run without `perf`** | **1,249** | **926** |

### What stands in the way

- **The leader.** Followers take 0.63 of the release's CPU, and 0.36 at 12,000 edges. The leader takes 0.90 and 0.96, and would have to halve. No line of its profile is over a fifth.
- **The profiles were of the wrong size.** At 1,000 edges I projected 0.6 of the release, and measured 0.82. None was taken at 4,000 edges, or without the checker's polls, whose cost grows with the missing edges times the seconds of the burst. That profile should precede any further change.
- **Three decodings remain,** at about 12 ns an entry each. [Every way to share them](decode-once.md#still-three-passes) costs more memory than the goal has.
- **A follower's 235 MiB** are mostly fixed: 56 of program, 48 of Pebble, about 9 kB for each connection, and two epochs of log entries. Only a record layer of our own would shrink the connections.
- **`global`** was not run at full size. With 1,000 real edges, a leader still took 2.1 core-seconds on a busy machine, a quarter of them in history. Its plans and lists are separate messages, at 100 ms for those edges, and could share one write.
