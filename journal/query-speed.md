# Query speed

The goal is a p99 under 20 ms with 200 clients on 4 cores, so a common query may cost about 0.3 ms of CPU. Figures are from `go test ./internal/query -bench 'Query|TopAcross|Merge'` on one epoch of the 4,000-edge `steady` scenario, on a shared 32-core AMD EPYC virtual machine under heavy load. They exclude HTTP and JSON.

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

Shard messages use `encoding/gob`, which costs about 0.17 ms for a small request and reply, mostly to describe the types again. A protobuf schema would remove that for about 100 lines of conversion, and was left out.

## Merging

The roofline is one cache miss for each of the 7 M single-field entries, plus about 14 ns to decode it. On one core the merge takes 0.41 to 0.48 s, or about 60 ns an entry: two fifths in the hash table, a third decoding, and a fifth sorting. That is under 5% of a core over an epoch. coordinator-speed.md covers how it is spread over cores and time.

Loading each batch's slots and entries in a separate loop, so that their cache misses overlap, gained nothing: 416, 482 and 490 ms against 406, 425 and 485 ms in alternating runs. It was removed.
