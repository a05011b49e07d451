# The direct path at half the cost

The goal was 0.55 of the CPU and of the memory of 94e35a2e's three members, on `steady`, with no worse freshness. [Segments](segments.md), [decoding once](decode-once.md) and [idle connections](idle-connections.md) have entries of their own.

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
