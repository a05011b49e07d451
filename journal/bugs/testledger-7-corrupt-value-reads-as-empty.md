# testledger-7: a value in a corrupt blob block read as empty

- **Found by:** the review of the core, twice in one run of a fault load. Its script did not repeat it in 15 tries, because another read found the damage first.
- **How it showed:** after 512 bytes of a `.blob` file were overwritten, ranges failed for two minutes with "could not read initial cookie: EOF". The member counted as healthy and was not repaired.
- **Cause:** Pebble's `Get` returns `Iterator.Value()`, which drops the error of a blob read. Only the closer returns it, and three of our four callers deferred `Close` and ignored its result.
- **Worse than reported:** one of them read evicted entries of the Raft log. An empty entry is a no-op, so a member that replayed a corrupt block after a crash skipped acknowledged commands without an error, and a leader would have sent such entries to a follower. The check at a start reads only one value of each blob file.
- **Fix:** package `pebbleread` has the only calls of `Get`, and returns the closer's error. The member then sets its data aside and copies a snapshot, as for any other corruption.
- **Tests:** `TestCorruptLogEntryIsNotSkipped`, which without the fix ends with "lacks acknowledged command 14", and `TestCorruptValueIsAnError`. `TestCorruptMemberRecovers` had missed it: it damages no blob file of the log, and stops its member cleanly, so nothing is replayed.
- **On real processes:** [`corrupt_log_skips_summaries.py`](../process-tests.md) damages the log instead of history. A member that is down keeps the others from flushing their states, so a restart replays four epochs. With release 2b44958, the damaged member served on without two of them, which had been complete. Now it copies a snapshot, and has all four.
- **Cost:** none.
