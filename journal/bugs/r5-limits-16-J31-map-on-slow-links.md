# limits-16, J31: a customer map was never stored over links of 20 kB/s

**Found by** a review of the fixes for slow links, and repeated by the tester of limits.

**How it showed.** Each upload of a map of 1.2 MB failed, and deposed a leader.

**Cause.** A chunk of 1 MiB took 52 s, and its proposal and its leader allow for 32 kB/s.

**Fix.** From feature version 5, a chunk is staged in fragments, and a small command joins them (`store/fragments.go`). A fragment has 16 KiB at first, doubles while it takes under 2 s, and halves above 4 s. A repeated upload continues after the last one. The copies of a map and of a large change to another shard store their chunks in the same way.

| Option | Why not |
| --- | --- |
| Smaller chunks | Shards copy a map by chunk index, and would mix two sizes. A map of 500 MB would take 8,000 commits, one after the other. |
| A lower assumed rate | It moves the limit, and delays the detection of an MTU black hole. |

**Tests.** `TestRepeatedUploadStoresAMapOverSlowLinks`, which fails with whole chunks, and `TestConcurrentFragmentsStoreTheirChunk`. The script limits-16 passes in 91 s.

**Cost.** By calculation, a large upload has about seven more commits, and writes its first MiB twice.

**Other shards.** They fetch a chunk in one call, and repeat it at further members after 5 s. That call had a minute, and now has five (`TestShardCopiesAMapOverASlowLink`). In one run of real processes, with three members for each shard, one shared link of 20 kB/s and an early change of leader, a map of 1.2 MB was not copied within 300 s, though the link carried 6 MB. The repeated calls probably share the link, and the run did not show whether the copy ends later.

**What is left.** A change of rules or labels is still one command on shard 0 (`TestKnownBugLargeChangeOfLabelsFailsOverSlowLinks`). Staging it was not tried.
