# core-4: a coordinator that started on a nearly full disk panicked

**Found by** the tester of the path of a summary.

**How it showed.** With 12 KiB free, a start ended with `integer divide by zero` in Pebble's file cache, instead of the disk's error.

**Cause.** `pebble.Open` flushes the replayed log, which starts a compaction, and then writes its options file. If that fails, it closes the file cache under the compaction.

**Fix.** The compaction scheduler grants nothing until the open has succeeded (`replica/compactiongate.go`). A check of the free space before the open would have left the race to every other error.

**Test.** `TestNoCompactionStartsBeforeTheOpenHasSucceeded`.
