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

**Reserved later.** Sample rows had only a limit of two rankings of 300 MB, and the percentiles of all customers took up to 1 GB on any machine. Rows now report their keys to the pool of tables. A batch of percentiles is cut to the pool of exports, so a machine with a pool below 1 GB needs more batches, each of which proves the coverage again. That was not timed.

**Not reserved.** A pull holds at most 800 kB and a small share for each edge, admission limits their number, and their cache has 128 MiB. Older epochs are merged two at a time into `cache_bytes`. Both results outlive their read and are shared with alerts, which must not wait for a client's table, so a reservation for the read would not bound them.

**In CI.** `TestEveryReadAndRuleAtItsMaximaStaysWithinTheMemoryBudget` runs 20 kinds of read and 7 of rule in virtual time, and caps the growth of the live heap at 768 MiB. Five runs measured 394 to 428 MiB, and 547 MiB with the pool of tables turned off. So the cap catches only a read that grows by hundreds of megabytes. The test therefore also holds each pool, and requires five reads to wait for theirs. It fails without the pool of tables, and without the reports of history or of sample rows to that.
