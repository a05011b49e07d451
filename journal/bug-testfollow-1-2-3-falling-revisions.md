# testfollow-1, testfollow-2 and testfollow-3: late floods were missed when another shard lost an epoch

**Found by** the tester of the fixes of the late alerts, who also proposed the change. Commit 20de742e has -1 and -3 too.

**Symptom.** An edge delivered a flood a minute late, after another shard had been restored from an earlier backup, or had deleted that epoch under a shorter retention. No alert fired, and no rule had an error.

**Cause.** An epoch is evaluated again when the sum of its revisions over the shards exceeds the highest that was evaluated. When one shard's part vanished, as many late summaries were ignored as it had edges.

**Fix.** The stored value follows the sum down.

**Tests.** `TestFloodIsNotifiedLateAfterItsEpochHasLostSummaries`, `spooled_flood_after_shard_restore.py` and `flood_with_unequal_retentions.py`.

**Cost.** By reading, a shard that returns, or one failed reading of its revisions, has up to 180 epochs evaluated again.

**Open.** A spool that arrives just as the other shard stops is still missed until that shard returns, presumably because the loss and the gain cancel within one step. A revision for each shard would be exact, but an answer states only the sum. It was not tried. The script's `--down` is the expected failure.

testfollow-2 is the cost of undoing the scan after a restore (testlate-3). If a restore ends an outage of the first shard of over 30 minutes, the other shards accepted their summaries on time, so nothing starts a scan for the rules of their regions. Those rules have an error. `restore_skips_outage_flood.py` is the expected failure.

**testtail-1**, open and untried, is a regression that the tester of this fix found. With a `retention` of a minute, a shard that returns after 25 s still lists epochs that the other has deleted. They look revised, so every rule falsely says for 10 minutes that traffic was reported too late. It did not show with the default retention. The fix stays, because a missed alert without an error is worse. The tester suggests keeping each epoch's highest evaluated sum too, and giving the error only above it. `flapping_shard_alerts.py` is the expected failure.
