# model-5: a lost alert kept firing after a recovery under a wrong clock

**Found by** the model, in the seed 603047, once it required that erased firings resolve.

**Symptom.** An alert stayed active after its flood and a restore, and would have for 24 hours.

**Cause.** A restored shard [resolves the alerts of earlier generations](restore-leaves-alert-firing.md). A generation is a date. An earlier recovery under a clock that was an hour ahead had the higher one, and no restored shard knew of it.

**Fix.** An alert of a later generation is lost too, if its `endsAt` shows no post since the search began, at least a minute before. A live sender posts every 30 s.

**Test.** `TestRestoreResolvesAnAlertOfALaterGenerationUnlessThatStillPosts`.

**Cost.** A deposed shard that starts while its successor is down resolves the successor's alerts, which fire again on that one's return.

**Open.** The tester of this change showed that cost on real processes, with the data directory of an earlier recovery. Not built: resolving only alerts whose last post precedes the shard's own generation. That protects every successor, but leaves the lost alerts of a recovery whose own clock was behind.
