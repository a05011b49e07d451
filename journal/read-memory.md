# The memory of reads

**Problem.** Admission counted requests. Four admitted series ran 128 steps, each with a whole table, and baseline rules read outside admission. One permitted read took a coordinator past its 4 GiB (`bugs/r5-limits-1-reads-exhaust-memory.md`).

**Options.** Only the chosen one was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| Estimate a read's size before it starts | Headers state no entry count, and the fleet's customers and interfaces have no limit. A safe estimate would serialize every read. |
| Let a read wait in the middle for more bytes | It holds what others wait for, which needs a privileged read to avoid a deadlock. Regions are read inside `parallel.Run`, so a waiting read would also hold the slots that decode summaries. |
| One pool for tables, exports and replies | An export would hold bytes across a call to a peer whose own exports hold its bytes. A client that reads slowly would delay alerts. |
| **Report memory while decoding; on a shortage end the read, reserve twice its size, and repeat it** | Chosen. Nothing waits while it holds bytes of its own pool, and `semaphore.Weighted` keeps the order. The repeated work is at most that of the read, and only under contention. |

The budget has three pools with an order: an export waits for tables and for replies, and a read of a table for nothing. A pool also follows the cores, since reads are bound by the processors and more of them at once finish no sooner.

With one order for all, a read of 4 MB would have waited for every waiting step of a large series. So only one large request waits in that order at a time.

**Measured** with one coordinator, four clients for each of 16 kinds of read at their costliest parameters, first by kind and then all at once, on a busy machine:

| Fleet | Highest peak | Latest epoch | All 64 at once |
| --- | --- | --- | --- |
| 200 edges, 4 cores, 66 minutes of history | 1.9 GiB | 0.1 s | 28 answered, 35 with 429, one with 503 |
| 4,000 edges, 8 cores, 11 minutes | 2.9 GiB | 0.3 s | 57 answered, 7 with 429 |

The slowest kind is a series of an autonomous system whose count reads whole tables: four of an hour took 28 s at 200 edges, since each step needs most of the pool. The replayed edges sent few sample rows, if any, and answered no pull. `test/finds/run --slow 'read_memory.*'` repeats such a mix with alert rules.

**Not reserved.** Sample rows and pulls have their own limits on rows and rankings. The percentiles of all customers run one at a time with up to 1 GB. The merge of an older epoch is limited by its cache.
