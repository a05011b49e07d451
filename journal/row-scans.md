# Scans of sample rows

## Problem

A top 10 by three fields over a day took 0.8 to 1.1 s for one customer, against a goal of 0.3 s. The top networks of one provider over 30 days extrapolated to 4 s, against 2 s.

The benchmark had also hidden a cost. It repeated two minutes, so a day of the fleet had 8,000 keys where a real one has a million. It now gives each row of each minute its own source prefix and ephemeral port.

## The limit

A minute of 4,000 edges has 300,000 rows, and a day 430 million. A customer's rows are in one chunk of each tier, so its day is 7,200 values of 350 MB. Copying those out of the page cache and checking them takes about 0.15 s of CPU. Its 1,024 rows in each, ten columns at 2 ns a value, add as much. That is 0.3 s of CPU, and the median customer now takes 0.35 to 0.54.

A provider's month is 43,200 markers, and 130,000 reads of small chunks with 30 million rows, if the pilot scan is counted. At 10 µs a read and 2 ns for each of six values in a row, that is about 2 s of CPU. It takes 3.6 to 5.3.

## Options

| Option | Verdict |
| --- | --- |
| Smaller Parquet pages | Not built. Each chunk still has a footer to parse, and Zstandard compresses a short page worse. |
| Chunks merged by hour | Not built. It writes and replicates every row twice. |
| Bit-packed columns | Not built. They allow random access, but by my estimate take a third more bytes, and the disk budget turns bytes into accuracy. |
| **Blocks of 1,024 rows, each column as bins with a prefix code** | Chosen. The idea of bins and offsets is that of pcodec. |

Nothing outside the store ever read its Parquet values. `export samples` still writes Parquet.

I expected the blocks to be larger than Zstandard's pages. The same minute took 11.21 bytes a row instead of 12.86, since a byte-wise compressor misses that the bytes of a port or a length belong together. The budget now buys 14 to 25% more rows.

## Each change's own gain

CPU seconds of one query, from one to three runs on a machine at a load of 80 to 190. The second and later columns have 14% more rows, and the last has another seed. Differences below a fifth are noise.

| A day of `clients` | Parquet | Blocks, iterators and an array of edges | The merge's hash table, and reused sets of edges | Packed lists in markers |
| --- | --- | --- | --- | --- |
| A provider | 2.6 | 1.3 | 0.78 | 0.65 |
| The fleet by `protocol+src_port+dst_addr` | 2.1 | 1.4, 1.6 | 0.84 | 0.61 |
| The median customer | 3.7 | 0.53, 0.59 | 0.60 | 0.52 |
| The tenth customer | 6.2 | 2.2 | 1.3 | 1.2 |
| One edge | 4.6 | 1.3 | 1.5 | not measured |

The changes within one column were not timed apart. In the profiles, Go's map and the sort of its entries were half of the tenth customer's time, and decoding a marker fell from about 35 to 7 µs.

| Later change | Before | After |
| --- | --- | --- |
| A range of keys for each tier. Pebble had put each minute's smallest chunk in one block with the next minute's largest. | A provider's month spent 3.7 s of CPU in reading values. | 1.1 s, in a real coordinator |
| Sections as blocks of 64 edges | 183 µs to decode one edge's page | 10 µs for its block, and 7% more bytes of sections |

Blocks of 32 edges took 14% more bytes, and those of 128 took 2% more.

## On an idle machine

Three alternating runs on 8 cores, in seconds, with the same seeds:

| Query | Before | After |
| --- | --- | --- |
| A provider's 30 days | 3.05, 4.09, 3.21 | 0.74, 0.72, 0.89 |
| A provider's day | 0.49, 0.56, 0.48 | 0.23, 0.21, 0.22 |
| The fleet's day, by the slowest three fields | 0.27, 0.40, 0.32 | 0.14, 0.12, 0.16 |
| The median customer's day | 0.37, 0.51, 0.41 | 0.10, 0.09, 0.12 |
| The tenth customer's day | 0.85, 1.17, 0.91 | 0.26, 0.22, 0.28 |
| One edge's day | 0.93, 1.23, 0.95 | 0.20, 0.19, 0.24 |

The fleet's goal had been met already. The largest customers miss 0.3 s on 4 cores: they have millions of rows and hundreds of thousands of keys. The tier would have to be coarser, which widens their bounds.

## Not measured

- A store that exceeds the page cache. A customer's day then reads 350 MB from the disk.
- A store that was flushed minute by minute, as a real one is. It has more files than the benchmark's.
- One edge or one region over 30 days.

## A wrong guess

Each flush writes a table that spans the rows of all earlier minutes, so I expected compactions to rewrite ever more of them. A throwaway program with the store's options wrote a day of such keys. Pebble wrote each value 2.2 times, at a constant rate. Ending tables at each kind of key made that 1.0, with eight times the files, and was not adopted.
