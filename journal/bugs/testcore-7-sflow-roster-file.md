# testcore-7: a damaged or lost sflow-exporters.yaml

Found by the review of the core.

## How it showed

A zeroed file stopped the edge. With a new data directory, an edge without `exporters` forgot a dead exporter, and its answers became complete.

## Cause

Any error but absence was fatal, and the file is the only record of the learned exporters.

## Fix

While the file is unreadable the edge runs, is missing with `dead_input`, and reads it again after each epoch. It never overwrites it. Degrading instead was rejected, since nothing bounds a forgotten exporter.

To the edge, a lost file is a first start, or the documented way to retire an exporter. The first attempt therefore left it open, and expected that a fix needs the exporters in the catalog and a command to retire one. It needs neither:

- The edge stores a copy in a blob of its shard, after each change and each new leadership. Blobs exist in every feature version, so no replica can diverge, and no other shard copies them.
- A data directory takes the copy once, and records that in the file `sflow-restored`. From then on its own file decides, so editing or deleting that still retires an exporter.
- The copy matches by agent, not by sender, and does not end the first minute of learning. Loading it like the file would make a healthy replacement missing for good if its switches reach it from other source addresses.
- Until it has the copy, a new data directory cannot tell a first start from a replacement. Making those epochs missing would discard the counts of every first start during an outage. The spool holds them, as for an unconfirmed clock, and discards only those that lack an exporter of the copy.
- The leader answers a read only after it has replaced the blob's version, since a new leader may not have applied the last write.

My first version found the input by a type assertion in `edge.Run`. Every Go test passed, and the script still failed: the agent wraps its inputs. The roster is now a field of the configuration.

A shard lacked the copy if the region had moved to it since the old edge stopped. Its leader now reads the blob from the edge's former shards, the latest first, with a call that every release serves (`TestNewShardTakesExportersFromTheLatestFormerShard`, and [`sflow_exporter_file.py --move`](../process-tests.md)). A copy on the first shard would also survive a move, but a replaced edge of any shard would then deliver nothing while the first is down. Now only one that has yet to report to its new shard waits, and only for a former one. So does an edge of a moved region at its upgrade from 2b44958.

A region that had moved back found its shard's outdated copy, since a blob had no date. It now starts with the first epoch of the edge's record under which it was stored. The leader asks only the shards that have had a later record, and takes the newest copy (`TestShardTakesNewerExportersAfterARegionReturns`, which fails without that). The time of the write was rejected as the date, since a clock that is ahead would make a copy the newest for too long. So was the catalog's version, which both shards can have during a move. A replaced edge that has yet to report after the return now waits for the shard between.

## What stays

- The copy is absent or old if the shard was restored from an earlier backup while the edge was stopped. Nothing else has it then.
- A leader of 2b44958 has no such call, and the edge then stops holding its summaries, as `TestEdgeRestoresExportersBeforeItReplacesThem` shows. It takes the copy from the next upgraded leader. That matters only if the edges were upgraded before their coordinators, against the documented order. To keep holding would make such an edge deliver nothing under coordinators that never had a copy.

## Test and cost

`TestDamagedRosterMakesEpochsMissing`, `TestNewDataDirectoryExpectsExportersOfTheShard`, `TestRestoredExporterIsExpectedUntilTheFileIsDeleted`, `TestEdgeRestoresExportersBeforeItReplacesThem`, `TestEdgeHoldsSummariesUntilItHasItsExporters` and `TestShardKeepsExportersOfEachEdge`. `TestLimitShardWithoutCopyForgetsDeadExporter` shows the open part.

Each sFlow edge costs two log entries at its first start, one for each change, and a call for each new leader. Its blob, about 150 bytes for each exporter, stays after its removal.

What stays is inherent, and is now under "Limits" in `docs/sflow.md`.
