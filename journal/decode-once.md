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
