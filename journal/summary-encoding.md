# Rounding and encoding a summary

Uplink bytes are half of the cost that this product minimizes. Unless stated, figures are for one epoch of the 4,000-edge `steady` scenario, about 7.7 M entries. They were taken at different commits, so compare them only within a table. Timings are from a shared 32-core AMD EPYC virtual machine under heavy load.

## Where the bits go

Bits per entry, as zero-order entropy, with the first codec:

| Table | Entries | Key | Count | Size and overhead | MB |
| --- | --- | --- | --- | --- | --- |
| quiet `src_prefix` | 2.59 M | 19.6 | 1.7 | 2.0 | 7.55 |
| quiet `customer` | 2.29 M | 4.9 | 2.5 | 1.9 | 2.65 |
| quiet `dst_port` | 0.44 M | 10.4 | 2.0 | 3.8 | 0.90 |
| quiet pairs | 0.48 M | 27.8 | 0.4 | 4.5 | 1.97 |
| hot, all tables | 1.97 M | 11.8 | 3.9 | 2.1 | 4.24 |

Keys are about 70% of the bytes, and scattered prefixes are incompressible beyond their sorted gaps. So the number of entries decides the size, and precision in the counts is cheap.

## Threshold rounding instead of multiples of the quantum

The design rounded every estimate to a multiple of `q`. Dropping or promoting only the estimates below `q`, and sending the original count with them, keeps exactly as many entries. It adds no variance to large entries, and the variance can be estimated without bias. Rounding variance of a key at the floor, from 20,000 draws:

| Key | Multiples: actual | stated | Threshold: actual | stated |
| --- | --- | --- | --- | --- |
| 6,000 packets over 200 log-normal edges, `w` 10, `q` 30 | 26,300 | 45,000 | 15,500 | 15,500 |
| 14 packets on each of those (the worst) | 26,700 | 45,000 | 24,800 | 24,500 |
| 132,000 packets over 40 hot edges, `w` 62, `q` 600 | 2.4 M | 3.6 M | 0 | 0 |

The price is count bits. With `step = q / S`, and the same plan:

| `S` | MB | Region keys that met the target |
| --- | --- | --- |
| 1 (close to multiples) | 14.39 | 92.1% |
| 2 | 15.35 | 100% |
| 3 | 15.71 | 100% |
| 6 | 15.71 | 100% |
| no step | 15.60 | 100% |

Beyond 3, larger levels make the size bound leave fewer pairs, which hides their cost. 3 keeps the step's variance under `q^2 / 36`. The promoted value was later made to depend on the count (allocation-tapered-rounding.md).

## Bits for the mean packet length

Codes are spaced by squares, so that a key of small packets keeps its relative precision. Mean relative half-width of the bytes of the top 100 prefixes; in packets it is 1.2% and 7.1%:

| Width of the field | MB | Fleet | Quiet region |
| --- | --- | --- | --- |
| always 10 bits | 25.65 | 1.80% | 11.8% |
| the bit length `n` of the level | 16.78 | 1.79% | 12.6% |
| **`max(1 + n/2, n - 1)`** | 16.57 | 1.80% | 13.4% |
| always 1 bit | 16.12 | 83% | 33% |

No sum of squares is sent. The smallest and largest sampled length bound it.

## Entropy coding

| Coding | MB |
| --- | --- |
| Columns of varints: key gap, count, mean length | 37.3 |
| The same through zstd at its best level | 20.8 |
| Bit lengths through Huffman codes (`huff0`), raw mantissas, short size codes | 17.8 |

The first two rows send whole mean lengths. Huffman was the first codec. Most tables have 60 to 900 entries, so their two code tables cost 0.4 to 3.5 bits an entry, and one code had to serve both IPv4 and IPv6 gaps. Block-adaptive Golomb codes have neither problem. Modelled on every eighth edge, in kbit:

| Code | Best shift | Shift from the mean bit length |
| --- | --- | --- |
| Huffman | 17,297 | |
| Exp-Golomb, blocks of 32 | 16,936 | 17,120 |
| **Buckets of 1, 1, 2, 4, ... units, blocks of 32** | 16,799 | 16,957 |
| The same, blocks of 64 | 16,797 | 16,978 |
| Buckets of 1, 1, 1, 2, ... units, blocks of 32 | 16,796 | 17,011 |

The code alone gains 2%. Together with a smaller minimum room for the pairs (256 bytes, not 1,024), the epoch went from 17.21 to 16.57 MB. Searching for the best shift would gain 1% more for several passes over each block, and was left out.

## Letting a hash choose the survivors

A single sample survives with probability `1 / Q`. If a hash that both ends know chose one key in each cell of `Q` keys, the summary could name the cell, which is `log2 Q` bits shorter than the key. Such entries are 45% of all, and need a list of their own. Sizes through the real block code, with the same entries:

| Entries of a single sample | `coordinated`, MB | `uniform`, MB | Ratio |
| --- | --- | --- | --- |
| With the others (the format) | 14.41 | 37.55 | 2.61 |
| In their own list | 14.30 | 37.34 | 2.61 |
| In their own list, by cell | 13.55 | 37.13 | 2.74 |

It was not built. For 6%, the decoder would hash 45% of the entries and merge two lists, between an epoch's end and its answer, and `Q` would have to be an integer.

## Why the ratio to `uniform` stays under 3

An entry takes 17.6 bits: 12.9 for the key, 3.1 for the level and 1.6 for the size. A table's levels have an entropy of 2.9 bits, so a perfect code for them saves 1.4%, and saves `uniform` 3.5%. Both policies use one codec, so the ratio follows from the entries: 6.4 M against 17.9 M. The region target fixes that number. A ratio of 4 needs 35% fewer bytes. That would take the dictionary of 11 summaries (22%), anti-correlated rounding (8%), the hash above (6%) and the 95.5% interval together, with no gain for `uniform` from any of them.

## Speed

The roofline of decoding is instructions, not memory: 17 MB in, and about 100 instructions an entry for two Golomb codes, a key check and four floats. At 3.3 GHz and 3 instructions a cycle, that is 10 ns an entry.

| Decoder | ns per entry, best of 100, synthetic quiet edges |
| --- | --- |
| Huffman | 22 |
| Golomb, first version | 20 to 29 |
| Golomb with table lookups, a fixed-size window and small loops | 13 to 16 |

merge-speed.md has the later decoder. The first Golomb decoder was no faster, against expectation. Go compiles `max(bucket, 1)` to a branch when it feeds a load address, and that branch is unpredictable; the loop counter also spilled to the stack. `GOAMD64=v3` gained little.

Three alternating runs of `go test ./internal/query -bench 'Seal|DecodeEpoch' -cpu 1`:

| | Huffman | Golomb |
| --- | --- | --- |
| Validate the epoch | 254, 257, 314 ms | 160, 169, 170 ms |
| Seal a hot edge | 4.4, 4.6, 4.7 ms | 4.0, 4.2, 4.4 ms |
| Seal a quiet edge | 164, 164, 172 us | 133, 136, 138 us |

A hot edge's seal is 0.04% of a core. Writing one field at a time through the writer's state was 1.5 times slower, so fields are now written in batches.

## The size bound

`TestByteLimitHoldsForClusteredKeys` found that the first bound for the Golomb code could be passed by 1%: a few huge counts raise the shift of a whole block. A level's bit length now counts twice.
