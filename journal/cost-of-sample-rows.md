# What sample rows cost the coordinators

## Problem

On `steady` at 4,000 edges, the [direct path](direct-path.md) took as much CPU as 94e35a2e, where its goal was 0.55, and [relays](relay-process.md) missed their third as widely. Runs without [sample rows](sample-rows.md) had taken 0.72 to 0.89, so rows seemed to take most of the gain.

## Where the time went

One profile of the leader over a minute, with 1,500 edges of `steady` on a busy machine. It has one minute of rows, and one new table. The leader took 7,330 ms.

| Work for rows | ms |
| --- | --- |
| Reading the table from the database, for each edge | 140 |
| The rest of both calls: headers, credentials, goroutines and two writes each | 350 |
| Building and committing the segment | 320 |

Rows were 11% of the leader, apart from their share of the collector, the scheduler and the log. Removing them entirely could not have met either goal.

## What each change gains

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| The last table is served from memory | The handler of the fetch, in two such profiles, ms | 180 | 10 |
| A unary response shares one write with its trailers, and a call for the leader's own shard starts no second goroutine | The rest of the calls, in the same profiles, ms | 310 | 160 |
| A segment's rows are permuted in their own memory, and chunks are slices | A segment of 4,000 blocks and 271,000 rows: allocated MB; median ms of five alternating runs | 247; 478 | 211; 437 |
| Blocks are decoded and inflated into reused buffers | The same | 211; 437 | 146; 383 |

The profiles have one sample for 10 ms. The times of the segment range over 346 to 488, 320 to 473 and 330 to 424 ms, so only its allocation is certain. Its bytes are unchanged.

## Rejected

| Option | Why |
| --- | --- |
| zstd's fastest level for chunks | Compression is a quarter of a segment's time, which is 0.5% of the coordinators'. Segments grew by 3.4%, and the disk's budget would take that from the rows. |
| A radix sort of the rows | Not built. The sort takes 48 ms a minute. |
| Blocks on the stream of summaries | Not built. After the changes above, the calls are under 3% of the leader, and a backlog of rows would then delay summaries. |
| A relay caches the table | Not built. After its first minutes, a leader makes one table an hour. |

## Wrong guesses

- "Each edge calls in each epoch." It calls once a minute, and fetches a table only when the plan names a new one.
- "The table is 12% of the leader." That profile covered the first epochs of a cluster, in which tables last 5, 30 and 180 epochs. `bench/members/run.sh` also has one new table in its minute.

## Result: both goals are still missed

`bench/members/run.sh BINARY 4000 --seed SEED`, with seeds 9200 to 9202, alternating 94e35a2e and 3e8efcfb on 32 virtual AMD EPYC cores. To fit the time, two clusters ran at once, on 16 cores each: two of 94e35a2e, and then one direct and one with `--relays`. No run had a missing edge.

| | 94e35a2e, both halves | Direct | Relays | Ratios of the means |
| --- | --- | --- | --- | --- |
| CPU of all members, ms an epoch | 4,022, 4,052; 3,009, 2,989; 2,976, 2,933 | 3,756; 3,420; 3,565 | 2,776; 2,369; 2,320 | 1.08 and 0.75 |
| The leader's | 2,501, 2,371; 1,995, 2,105; 2,125, 1,956 | 2,788; 2,576; 2,736 | 1,940; 1,680; 1,471 | 1.24 and 0.78 |
| Peak memory of all members, MiB | 1,963, 1,845; 1,891, 1,748; 1,914, 1,941 | 1,205; 1,253; 1,574 | 1,129; 1,092; 1,126 | 0.71 and 0.59 |
| Median freshness, s | 1.46, 1.38; 1.31, 1.28; 1.26, 1.24 | 1.59; 1.71; 1.50 | 1.78; 1.71; 1.59 | 1.21 and 1.28 |
| Sample rows, MB an epoch | | 0.61; 0.90; 3.40 | 0.64; 0.98; 0.64 | |
| Seconds that the virtual processors waited for their host | 4; 88; 3 | 15; 50; 25 | The same runs | |

The changes above save about 5% of the leader, which these runs cannot resolve. The new code's two clusters took 1.33 times the machine's CPU, with their edges and relays, so they probably slowed each other more than the old ones did. Freshness on 16 cores is not comparable with earlier runs.

**Unexplained.** The third direct run received 3.4 MB of rows an epoch, which is above their budget of a fifth of the summaries. Its logs were not kept. The cause could be repeated calls, or the weights of a cluster's first minutes.

**What stands in the way.** The leader's profile is flat. At 1,500 edges, history takes 20 to 25%, and the merge, validation and the writes to edges about 6% each. With relays, history's writer still takes 23%, and rows' segments 6%. The direct leader takes about 500 ms more than 94e35a2e's, and the rows that remain explain perhaps half of that. A profile at 4,000 edges should come first.
