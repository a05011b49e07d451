# Capture files

## Never a short count

A test cuts a pcap, a pcapng and their gzip forms at every length, and requires `truncated capture` unless an uncompressed file ends between two records. pcapgo v1.8.0 returns `io.EOF` for two kinds of broken file:

- A pcap that ends between a frame's header and its data. This was found by reading the source.
- A gzip stream that breaks off between two pcapng blocks. This was found only by the test: 16 of 132 cuts gave no error, and 3 of those lacked frames. The reader now retains the decompressor's own error.

A zero-filled tail, as a crash leaves, parses as valid frames of length 0, so that length is now an error.

## Replay

A goroutine that sleeps until each frame is due puts a frame in the wrong epoch whenever it wakes late, and races with the seal. The replay has no goroutine. The edge already calls its input twice a second and at each boundary, and each call records the frames that are due, in the epoch that their timestamp selects. The result is then a function of the file, and the tests run in virtual time.

Starting at the very next boundary could leave a new edge only milliseconds to fetch the cluster's schema and customer map, so the first epoch is at least a second away.

## CSV

A run of 91 spreadsheet variants of two customer files found no silent misread. With a header, every ordinary form gave the same result. Without one, reordered or extra columns and title rows are refused, on purpose: skipping lines until one parses would also skip a mistyped first row.
