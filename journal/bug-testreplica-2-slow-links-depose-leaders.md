# testreplica-2: slow peer links deposed one leader after another

**Found by** the tester of the replica's fixes.

**Symptom.** At 160 kB/s for each peer connection, `customers set` with 55,000 prefixes failed three times with "no quorum", and four leaders gave up. 2b44958 stored the map in 9 s.

**Cause.** The fix of core-4 makes a leader step down when its first uncommitted entry reaches no majority in 5 s. A follower reports only whole messages, and one of 1 MiB took 6.5 s.

**Fix.** The timeout grows by the time of that message at 32 kB/s, to a minute at most.

**Not tried.** Counting received bytes would need no assumed rate, but gRPC delivers only whole messages, so it needs a counter on the connection and a new field in the heartbeat's response.

**Tests.** `TestLeaderWaitsForALargeEntryOnSlowLinks`, `test/finds/operator/slow_link_deposes_leaders.py`. The first version of the Go test proposed more than the simulator's limit of pending bytes, so no entry existed; its check that the leader does give way in the end showed that.

**Cost.** Behind an MTU black hole, a leader with 1 MiB of uncommitted entries gives way after 31 s, and with larger ones after up to a minute. A message that needs longer than its timeout still causes an election.

**Open again.** A run of all scripts showed that the fix holds only mostly. With 24 copies of the script at once on a busy machine, 5 failed at 400de945 and 6 at 20de742e. In the log that was read, the leader first lost contact with its quorum, and then gave up after 5 s, so its first uncommitted entry was small. The guess is that small messages wait behind large ones on the same connection. No fix was tried. The script is now an expected failure, which shows the bug in about one run of four.
