# inputs-6, inputs-19: datagrams with old numbers were discarded

Found by the review of the inputs, with constructed datagrams.

## How it showed

Of two devices with one agent address, one relay and similar uptimes, one counted as 0 in complete answers. `analyze --sflow` dropped the earlier half of a capture whose parts were joined in the wrong order.

## Cause

A datagram that was 64 or more numbers behind was taken for a copy, or for one that a gap had reported, with no evidence of either.

## Fix

The receiver keeps the hashes of at least the last 10 s and 16,384 datagrams, and of a whole capture file. Only a known hash is a copy. Any other such datagram counts. If the sequence has had no gap for 10 s, it cannot be a late one, and starts a second exporter, whose loss is then tracked too. Among exporters that fit equally, the nearest number wins. A capture's time that runs backward restarts the sequence.

Starting an exporter as soon as such numbers advance was rejected, because a slow relay's datagrams advance too, and the false exporter would be expected for good. Comparing number and uptime with checkpoints of the stream cannot separate two threads with close numbers.

The new test also showed that a capture that was joined to itself counted twice if its numbers began at 1.

## Test and cost

`TestTracksLossOfEachStreamOfOneIdentity`, `TestDatagramBeyondReorderWindowCounts` and `TestSFlowPartsCountOnceInAnyOrder`. Each datagram costs one map insertion, and about 20 bytes for 10 to 20 s. The second stream's loss is not tracked for its first 10 s. Two streams within 64 numbers of each other count fully, but may show false loss.

## What the review of this change found

testedge-6 ([`analyze_overlapping_parts.py`](../process-tests.md)): with the later part first, an overlap counted twice, and a gap between the parts was unmarked. The digests were consulted only when the uptime went back, and the earlier part restarted the sequence. A capture now consults them always, and sorts its parts by time to count the gaps between them. `TestSFlowPartsCountOnceInAnyOrder` has both cases.

A later review found that three parts in the order 2, 1, 3 or 1, 3, 2 counted right, but read as partial: a forward jump was a gap, even if another part filled it. A capture now keeps each run of consecutive numbers, and replays the runs in the order of their times through the live edge's sequence tracker. That alone gives the absent datagrams. `TestSFlowPartsShowOnlyTheirGapsInAnyOrder` shuffles six parts. Each gap costs 32 bytes.
