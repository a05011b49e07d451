# Decoding a live summary once

## Problem

A leader parsed and decoded each summary to validate it. After the commit it copied the summary from the store, parsed it and decoded it again for the fleet's sums. At 4,000 edges of `steady` a pass over the 6.4 million entries takes 90 to 110 ms, and the copy and the parse allocate 22 MB an epoch.

## Options

| Option | Outcome |
| --- | --- |
| Add the entries to the sums while validating them | Rejected. An answer may count only committed summaries, and a floating-point sum cannot drop one that turns out to be a duplicate. |
| Validate after the commit, in the merge | Rejected. The log would hold invalid summaries, and an acknowledgement could not refuse one. |
| Hold the decoded entries from validation until the merge | Built and removed; see below. |
| **Hold only the parsed summary** | Chosen. The merge still reads the store, and takes the held summary only if the bytes are equal, so there is still one way to update an epoch. It saves the copy and the second parse. |

## Holding the entries

Up to a million decoded entries waited for their commit. On an idle machine with real edges, one run each:

| The leader, an epoch | 94e35a2e | With held entries |
| --- | --- | --- |
| Validation, ms | 185 | 208 |
| Merge, ms | 257 | 238 |
| Pooled columns, MB | | 41 |

That is no gain. Decoding into a reused buffer stays in the first-level cache, while held entries take 20 bytes each that one core writes and another reads. A burst also outruns the merge, so the limit is soon reached, and holding all of it would take 120 MB. A summary's 2.3 bytes an entry are the cheapest way to hand it over.

## A decoder without branches

One entry in nine has a level and a size code that its table has not had before, and the decoder leaves its loop to compute those counts. I guessed that the mispredictions were the cost, and collected the new codes without a branch. Validation took 130 and 120 ms instead of 113 and 91, in two alternating runs: the store of each entry's index costs the other eight more.

## A block reader with BMI2

Processors without AVX-512 read a block in two passes of compiled code, which may not use `TZCNT`, `SHRX` or `PDEP`. With `PDEP`, the end of the unary codes is known at once, and one pass reads both parts of each number. Validation of an epoch, in ms, three alternating runs on a busy machine with the newer instructions disabled:

| Compiled | BMI2 | AVX-512 |
| --- | --- | --- |
| 180, 160, 144 | 141, 121, 135 | 123, 131, 124 |

## Validation without entries

Validation needs the sum of the estimates, and no variance. It now reads the same bits, looks up each level's width and scale, and stores nothing. A test flips bits of every kind of table, and requires both readers to refuse the same streams. Medians of ms for an epoch of `steady`, in two runs side by side:

| | Before | After |
| --- | --- | --- |
| AVX-512 | 102, 111 | 74, 76 |
| BMI2 | 112, 115 | 89, 89 |

Bounding the bytes by the longest packet would have spared the size fields too. It was rejected on paper: that bound passes only if the mean length is half the longest.

## Prefetching the next table

A table, its header and its stream are three cache misses in a row, and a table of `global` has few entries. Prefetching two tables ahead lowered history's decoding of 4,000 edges of `global` from 683 and 677 profile units to 588 and 637, in two runs side by side. On `steady`, the regions' sums fell from 312, 314 and 307 ms to 303, 292 and 297, and the live merge did not change measurably.

## Size fields by lookup

Entries with a level above 31 are 5% of `steady` and about 25% of `global`, and each left the decoder's loop. A decoder now retains, for 16 kinds of table, the width of the size field of each level below 256. The loop has no unpredictable branch: the counts of the lowest levels are computed before it, and those of the other entries after each block. Unlike the attempt above, no iteration reads what an earlier one has stored. Validation uses the same lookup, with one line for each range of levels.

The figures are ms for an epoch of 4,000 edges: the sums of the best of nine interleaved runs, in one process.

| | Validation: before | After | Decoding: before | After |
| --- | --- | --- | --- | --- |
| `steady` | 65 | 62 | 73 | 76 |
| `global` | 134 | 110 | 163 | 135 |

Decoded tables have a quarter more `Counts`, since fewer entries share theirs.

## Still three passes

| Idea | Why it was not built |
| --- | --- |
| The live merge leaves each entry its index in the fleet's table, and a region's sum is a scatter | It needs 8 to 14 bytes an entry, and does nothing for a backlog. History now sums only the keys that can survive, which removes most of the same work. |
| A block reader with AVX2 and `PDEP` | Counting instructions gave 90 cycles a block instead of 140, or 1% of a shard's CPU. |
| Caching the part of an entry's variance that depends only on its level | An estimated 1 ns an entry on `steady`, and 2.5 on `global`. |
