# testops-4: the catalog's snapshot kept the labels of every edge that had ever existed

**How it showed.** After 1,024 replaced edges the catalog had 102 label sets, and its stored changes 1,022. An autoscaled fleet's snapshot so grew without a limit, and a shard that copied it had labels that the first shard had deleted.

**Cause.** Compaction pruned the current catalog, but not the one that it replays into the snapshot.

**Fix.** The snapshot omits the labels of names that the current catalog lacks. The replayed catalog cannot decide that, since a later change may enroll the name again.

**Tests.** `TestCompactionDeletesLabelsOfPrunedEdges`.

**Follow-up.** Shards prune independently, so a name that was enrolled again could keep its earlier labels on some of them only. [fixes-2](fixes-2-reenrolled-name-kept-labels-on-some-shards.md) fixes that.
