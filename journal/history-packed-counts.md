# Storing counts at the precision that they have

## Problem

Each shard stores every customer of the fleet for every five minutes of 62 days, and every hour of 13 months. A customer took 14.5 bytes there, with its estimates to a sixteenth of a packet, although sampling leaves most of them a deviation of several percent. The short form of 6 bytes applied only to keys that history had rounded, and only from a deviation of 6%. A stored megabyte also costs about 12 ms over three members, in the log, the memtable and the flush.

## Options

| Option | Bytes for a customer | Outcome |
| --- | --- | --- |
| Sum the shards' tables into one | 14.5, on one shard of six | Rejected. Each shard records, repairs and answers by itself, also while another is lost. |
| The short form for every key, and a wider one of 6 bytes | 7 (estimated) | Too little. |
| Columns of bits, with widths for each block | 4 to 5 (estimated) | One IPv6 prefix or exact count widens its whole block, and each entry needs an escape. |
| **A mantissa that follows the deviation** | 6 | Chosen. It replaces the short form, which no release has written. |

A step of the mantissa is at most half of the deviation, so its rounding adds at most 6% to the variance, and the stored variance includes exactly that. Rounding the variance up adds 2% more on average. Together they widen bounds by about 1% at each level that packs.

The choice between the long and the packed form depends on the counts alone. The short form decided after its random rounding, which biased an entry at the edge of its range by up to 0.8%.

Small fleets pack only the keys that were rounded, so that a range and a live answer still agree on the others. The fleet's epochs and minutes do the same, so a bill from five-minute periods is packed once.
