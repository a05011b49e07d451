# Decoding a live summary once

## Problem

A leader parsed and decoded each summary to validate it. After the commit it copied the summary from the store, parsed it and decoded it again for the fleet's sums. At 4,000 edges of `steady` a pass over the 6.4 million entries takes 90 to 110 ms, and the copy and the parse allocate 22 MB an epoch.

## Options

| Option | Outcome |
| --- | --- |
| Add the entries to the sums while validating them | Rejected. An answer may count only committed summaries, and a floating-point sum cannot drop one that turns out to be a duplicate. |
| Validate after the commit, in the merge | Rejected. The log would hold invalid summaries, and an acknowledgement could not refuse one. |
| **Hold the decoded entries from validation until the merge** | Chosen. The merge still reads the store, and takes the held result only if the bytes are equal, so there is still one way to update an epoch. At most a million entries wait. |

## A decoder without branches

One entry in nine has a level and a size code that its table has not had before, and the decoder leaves its loop to compute those counts. I guessed that the mispredictions were the cost, and collected the new codes without a branch. Validation took 130 and 120 ms instead of 113 and 91, in two alternating runs: the store of each entry's index costs the other eight more.
