# K19: loss that shows only after its epoch

Known from the journal of the sFlow input. Still open.

## How it showed

A quiet exporter that stops leaves up to 5 complete epochs. A port that undersamples without a sign in its pool, or joins or leaves a listed LAG, is wrong until its next counter sample.

## Cause

Up to the epoch's end, the datagrams are the same as those of a healthy exporter with less traffic. The evidence is a counter sample, 20 to 30 s later.

## Fix

None was found that keeps a healthy edge complete. Holding each summary for that evidence makes every newest answer partial, and an acknowledged summary cannot be replaced. [sFlow](../sflow.md#silence) has the options that were built and measured. A shorter polling interval and `silence_timeout` shorten the window.

Marking the epoch afterwards was considered, and not built. It cannot correct an answer that was already given, only later ranges and history.

| Way | Why not |
| --- | --- |
| Send a second, missing summary, which the shard records as a conflict | It works with every release, but discards the edge's acknowledged counts, also those of its healthy exporters, to mark about 10 absent samples. It also reports a cloned credential. |
| A record that adds loss to a stored summary | It needs a new command, and amendments of merged epochs and history. The epoch that reveals undersampling already has the loss of the whole polling interval, so only a range that ends within that interval would change. |

## Test and cost

`TestLimitLossIsRevealedAfterItsEpoch`.

What stays is inherent, and is now under "Limits" in `docs/sflow.md`.
