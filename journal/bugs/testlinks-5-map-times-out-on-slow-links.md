# testlinks-5: a large customer map was never stored over slow peer links

**Found by** the review of the fixes for links and inputs.

**Symptom.** At 80 kB/s for each peer connection, `customers set` with 55,000 prefixes always failed with "in contact with no leader", although the leader was stable. Release 2b44958 does the same.

**Cause.** A map is stored in commands of 1 MiB, and every proposal had 10 s, which needs 105 kB/s. That timeout was reported as `ErrNoQuorum`.

**Fix.** A proposal also gets the time of its transfer at 32 kB/s, the rate that the leader already allows for, and twice that at a follower. Its timeout names the command's size, and is `no_quorum` only if no leader is known. No command or message changes, so earlier members are unaffected. Summaries keep their own 10 s.

The first version extended only the leader's proposals, on the wrong guess that uploads are passed to the leader. Any member of the first shard proposes them itself. Smaller chunks were not tried: shards copy a map by chunk index, and would mix the two sizes.

**Tests.** `TestProposalTimeoutGrowsWithTheCommand`, and [`slow_link_deposes_leaders.py --rate=80000`](../process-tests.md), also with `--follower`. Those uploads take 19 and 38 s.

**Cost.** If a forwarded command is lost while the leader stays, its proposer learns that after up to 65 s instead of 10. Each 16 kB adds a second.

**The repeat.** An upload has one minute, and a repeat started from the first chunk, so that map always failed through a follower at 45 kB/s. A repeat now skips each chunk that is stored with the same bytes (`TestRepeatedUploadSkipsTheStoredChunks`). With `--rate=40000 --follower`, the first upload times out after 60 s and the second succeeds in 16 s. A stored chunk is deleted only by a change of schema, which makes the upload a conflict, so a skipped chunk cannot be lost. Links below 32 kB/s, at which one chunk outlasts its proposal, were not tested again.
