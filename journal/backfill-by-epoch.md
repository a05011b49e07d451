# Granting backfill by epoch

## Problem

Credits went round in the order of requests, up to 16 at a time. Edges that connected first, or had small summaries, ran ahead: by 48 epochs in a three-minute run at 4,000 edges. Their epochs counted as surplus, which stopped everyone, and history recorded each epoch again as the others reached it.

## Design

An edge sends its oldest summary first, so its last acknowledgement gives its position, and the protocol is unchanged. Positions within 60 epochs of each other form a group. An edge gets the rest of a stride of 6 to 16 epochs, up to the stride after that of its group's median. Edges behind the median go first, within half of the window. While the number of requests grows, as when a fleet reconnects, each edge stops after six summaries.

## Options

Only the last two rows were measured.

| Option | Outcome |
| --- | --- |
| Keep pace with the slowest edge | One region on a thin link would hold the fleet to its speed. |
| Always grant the lowest position first | The same edges would hold the whole window, for 3 s a turn. |
| One median for the shard | An edge with three epochs would wait for a region's day. |
| Hold an edge while the store lacks most of its next epoch | It never ends if half the fleet is gone. |
| 256 KiB for each grant, as before | A grant waits behind the whole window, so the hot edges fell 89 epochs behind. History recorded their epochs twice, or as late ones: 16.5 times real time on four cores. |
| Up to what the edge's last grant delivered in a second | Chosen. The largest lag was 21 epochs. The window got a limit in bytes. |

The pause while edges connect was first 2 s, and one run of three had a lead of 39 epochs. No edge dials in the 4 s around a boundary, which probably let the first wave go alone. With 5 s, the largest lead in six hours was 20 epochs, and the largest lag 14.
