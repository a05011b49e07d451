# A relay alternated between two shards without a pause

**Found by** `TestRelayedReadsMatchModel`, seed 11, before any release. Virtual time stopped, and the process reached 23 GB.

**Cause.** While two shards' catalogs differ, each can name the other as the owner of the relay's region. The relay dropped a stream as soon as its coordinator had named another shard, and dialed that one. A new upstream has no delay before its first dial.

**Fix.** An upstream has a minimum age. The relay then holds streams to both shards, and each keeps the other assigned.
