# Capture files

## Never a short count

A test cuts a pcap, a pcapng and their gzip forms at every length, and requires `truncated capture` unless an uncompressed file ends between two records. The first version used gopacket's pcapgo, whose v1.8.0 returns `io.EOF` for two kinds of broken file:

- A pcap that ends between a frame's header and its data. This was found by reading the source.
- A gzip stream that breaks off between two pcapng blocks. This was found only by the test: 16 of 132 cuts gave no error, and 3 of those lacked frames. The reader now has the decompressor's own error.

A zero-filled tail, as a crash leaves, parses as valid frames of length 0, so that length is now an error.

## Speed of analyze

`go run ./bench/datapath analyze` compares whole processes with `cat`. A profile on a file of 96-byte headers put 58% of the time in reading: pcapgo copies each record twice through `io.ReadFull`, and the wrapper copied its result again. Importing it also linked gopacket's `layers`, whose 5 MB of tables every process's garbage collector scanned ([quiet-edge.md](quiet-edge.md)).

The reader now parses both formats in its read buffer, in 330 lines. It agreed with pcapgo on all 452 frames of that library's 54 pcapng test files, and both refuse the two of version 2. Tests still write their files with pcapgo.

The other gap was the output. The command built the table and the CSV form of every row, also for `--format json`: 38% of the time for millions of keys.

Wall time in seconds, medians of three alternating runs at a load average near 100 on 32 cores:

| File | `cat` | Top 100, before | After the reader | Every key, before | After both |
| --- | --- | --- | --- | --- | --- |
| 5,000 frames | 0.005 | 0.041 | 0.031 | 0.046 | 0.039 |
| 2 M whole frames | 0.27 | 0.64 | 0.48 | 1.49 | 0.94 |
| 10 M headers, pcap | 0.22 | 1.50 | 0.90 | 2.78 | 1.49 |
| The same, pcapng | 0.21 | 2.37 | 1.29 | 4.19 | 1.74 |
| The same, gzip | 0.03 | 3.50 | 2.60 | 5.21 | 3.65 |
| 4.2 M random sources | 0.11 | 2.56 | 2.48 | 21.3 | 11.8 |

The gain on the small file is noise: 150 runs gave 25 ms before and 28 after, and `--version` takes 16. With millions of keys, page faults are a third of the time. Reading or decompressing in another goroutine could save about a quarter, and was not built.

## Replay

A goroutine that sleeps until each frame is due puts a frame in the wrong epoch whenever it wakes late, and races with the seal. The replay has no goroutine. The edge already calls its input twice a second and at each boundary, and each call records the frames that are due, in the epoch that their timestamp selects. The result is then a function of the file, and the tests run in virtual time.

Starting at the very next boundary could leave a new edge only milliseconds to fetch the cluster's schema and customer map, so the first epoch is at least a second away.

## CSV

A run of 91 spreadsheet variants of two customer files found no silent misread. With a header, every ordinary form gave the same result. Without one, reordered or extra columns and title rows are refused, on purpose: skipping lines until one parses would also skip a mistyped first row.
