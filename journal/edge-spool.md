# The spool and the epoch loop

## One file or one file per epoch

An epoch must be synced before its first send and sealed once across restarts. A test machine carries 4,000 spools on one disk, all syncing at the same instant.

| Option | Syncs per epoch | Remembers sealed epochs |
| --- | --- | --- |
| A file per epoch, by rename | 2, both before the send | Only with a ledger, which is a third sync |
| A file per epoch, created ahead of the boundary | 2, one before the send | The same |
| One append-only file | 1 | A 21-byte record per epoch |

The counts are by inspection; only the last option was built. Its price is a rewrite once half the file is obsolete.

A high-water mark ("never seal at or below N") is simpler than a set of sealed epochs, but a clock that jumps a day ahead and back would silence the edge for a day. The set alone still loses epochs later: those sealed under the wrong clock are taken when their real time comes. So a summary is unsealed when the coordinator refuses it as not ended and the edge's own corrected clock agrees. Neither clock is trusted alone: a leader that is an hour slow, or an edge that has just stepped back, would each discard good summaries.

When the disk is full, the choice is between losing the summary and sending it unsynced. The coordinator's write-once rule already prevents double counting, so the edge sends it from memory.

## When the rate is chosen

Choosing the rate 100 ms before the boundary uses the newest plan and load. A goroutine that wakes 100 ms late, which is common with a thousand simulated edges on a core, would then leave the input with no rate and lose the epoch. The edge schedules each epoch twice: 10 s ahead, and again at 100 ms. The input uses the last settings that arrived in time and reports which.

The first version took the summary's customer map digest from the edge's newest configuration, not from the input. Had the second call come too late, the summary would have named a map that it was not counted under. `meter.Measurement` now carries the schema.

A wake-up more than 2 s late across a boundary makes both epochs `paused`. The 500 ms clock tolerance was the first candidate for that limit; it is below the scheduling delay of an overloaded machine, on which the inputs still place packets correctly by their own timestamps.

## A damaged file header

The first version refused a file without the magic bytes, so as not to overwrite a foreign file. The fault harness truncated a spool to 4 bytes, and that edge never started again, although damage anywhere else was skipped. The data directory is the edge's own, so a foreign file was the wrong worry. Ignoring only a bad magic would have left one fatal byte, the version. The header now has a checksum, which tells a newer format from a damaged one.
