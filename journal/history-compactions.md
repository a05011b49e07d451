# Compactions of history

## Problem

A profile of two minutes gave compactions 7% of three coordinators with 500 regions. That understates them. Each flush wrote tables that ran from the index `h`, over the newest epoch and minute, to the summaries. Such a table overlaps every older period, so its compaction rewrites all their keys, and every value below 256 bytes. The cost grows for half an hour, which no benchmark of a cluster lasts.

## Measurements

A throwaway program wrote the keys and value sizes of 1,000 edges in 500 regions, 2 MB an epoch, to Pebble with the store's options. It flushed after each epoch, and deleted epochs after 210. Figures are one member's CPU ms an epoch, over each 225 epochs, in one run on a busy machine, where creating a file took 1 ms.

| Variant | CPU ms | Compacted MB an epoch |
| --- | --- | --- |
| Tables end only in the middle of the summaries | 141, 144, 145 | 5.0 |
| They also end at each level, and in the middle of the epochs | 67, 97, 96 | 1.6 |
| **They also end after the summaries** | 51, 76, 65 | 0.5 |
| 25 regions in one value, without the further ends | 62, 77, 78 | 1.1 |
| Both | 38, 48, 50 | 0.03 |

The ends are local to a member, and need no change of the format. They apply from 256 edges on: a small shard has few keys to rewrite, and would keep a file for each of 18,000 five-minute periods.

Several regions in one value are not built. They would save a further 20 ms for each 500 regions, but a second record of one region, an interrupted one, and a region that leaves would each need a rule for which copy holds.

A wrong guess: after the first change, I took the remaining 1 MB an epoch for range deletions. It was the newest summaries' keys, which shared a table with the applied index, and were merged with it in every epoch.
