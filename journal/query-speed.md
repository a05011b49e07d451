# Query speed

The goal is a p99 under 20 ms with 200 clients on 4 cores, so a common query may cost about 0.3 ms of CPU. Figures are from `go test ./internal/query -bench 'Query|TopAcross'` on one epoch of the 4,000-edge `steady` scenario, on a shared 32-core AMD EPYC virtual machine under heavy load. They exclude HTTP and JSON.

Merged tables are sorted and immutable, so readers take no lock. A key is a binary search. A customer's pairs and a shorter prefix are contiguous.

| Query | Before | After | Change |
| --- | --- | --- | --- |
| Top 100 | | 0.08 ms | Each table keeps its first 2,048 rows, for each measure. |
| Count of 1 key, of 1,000 keys | | 0.003 ms, 0.7 ms | |
| Count of `0.0.0.0/0` | 2.4 ms | 0.015 ms | Sums of blocks of 512 entries. One request with 1,000 such keys cost seconds. |
| Top 100 of a hot edge | 4.5 ms | 1.1 ms | An edge's table is decoded for one query, so it no longer ranks 2,048 rows. |
| Top 100 over 8 shards, CPU of all of them | 10 ms | 2.0 ms | The winning keys are cached until a shard's revision changes: one round of 100 rows, not three rounds with 1,200 in all. |
| Top 100 of one customer | | 0.4 ms | Not cached. |
| Top 100 at /16 | | 3.6 ms | Not cached: one scan of the table. |

The cache across shards holds keys, not values. Values are read again in each query, so they always match the coverage that the answer names.

Shard messages first used `encoding/gob`, which describes the types again in each message. Protocol buffers, with rows in columns and gaps in runs, cost 180 lines of conversion. In three alternating runs, the cached top 100 over 8 shards went from 2.0, 2.9 and 3.1 ms to 0.44, 0.70 and 0.71 ms.

A poll early in an epoch of a large fleet named nearly every edge as missing, in each round. Only the last round now carries the names, and `OmitMissing` leaves them out.

merge-speed.md covers how the tables are built, and their later division into blocks.

## After the field table

Keys were parsed and formatted through three-field tuples, and every answer listed its ranked keys for a pull. A count of 1,000 prefixes took 819 µs against 598 µs in the release before the field table, even after formatting skipped the tuples. With parsing skipping them too, it takes 673 against 639 µs, and a top 72 against 68 µs. These are the minima of 40 to 50 short runs, with both builds running at once on a loaded machine, where means varied threefold. Decoding and merging are no slower. Sealing is 11% slower for a hot edge and 19% for a quiet one; the cause was not examined.

## Every query, timed

Each query was timed through the command, the API and the page, on new seeds. [Measurements](../docs/internals/measurements.md#queries) has the figures. [row-scans.md](row-scans.md), [percentiles-of-all-customers.md](percentiles-of-all-customers.md#a-third-pass) and [many-regions.md](many-regions.md#a-third-pass) have the changes.

On the small fleet, a top 50 by three fields equalled DuckDB's sums of the exported rows. Of 1,000 counts from rows, 978 had an interval that met the one from history, and the totals were equal.

| Slow case | Cause | State |
| --- | --- | --- |
| The percentile of a label with 400 of 4,000 edges: 7.9 and 7.3 s | Ranges of totals were joined across up to 16 other edges, so each step copied the whole table. | 6.6 and 6.2 s with exact ranges. Each step still decodes every block, and looks up each edge's labels three times. |
| `/unusual` at 100,000 edges: over 18 s, and a timeout at 30 | The cluster had been enrolled for an hour without a report. Each period of such a range decodes a gap for each edge into maps. Its work then made epochs late. | Open. Gaps would have to be sets of edges. |
| The page of a link over 29 days: 21 s | Its two counts of `edge+interface` read the totals of all edges in each period. The generated store had only five-minute periods, where a real one has hours, a twelfth as many. | Open, and not measured with hours. A percentile narrows its scope to its keys, and a count could do so too. |
| One customer's prefixes at 100,000 edges: 4.3 s at first, then 0.4 | Not examined | Open |

I first blamed the 4,000 regions for `/unusual`. With a new enrollment it took 0.3 s for customers and 2.6 s for regions.

An earlier pass over the 30 days, at a load of 100 and before the last changes, was slower. The provider took 3.5 and 2.8 s, the fleet 8.1 and 2.5 s, the series 2.2 and 2.4 s, and the percentile 7.6 s. The other rows of a day and of 30 days are from before the block cache had more shards.
