# testreplica-2: slow peer links deposed one leader after another

**Found by** the review of the replica's fixes.

**Symptom.** At 160 kB/s for each peer connection, `customers set` with 55,000 prefixes failed three times with "no quorum", and four leaders gave up. 2b44958 stored the map in 9 s.

**Cause.** The fix of core-4 makes a leader step down when its first uncommitted entry reaches no majority in 5 s. A follower reports only whole messages, and one of 1 MiB took 6.5 s.

**Fix.** The timeout grows by the time of that message at 32 kB/s, to a minute at most.

**Not tried.** Counting received bytes would need no assumed rate, but gRPC delivers only whole messages, so it needs a counter on the connection and a new field in the heartbeat's response.

**Tests.** `TestLeaderWaitsForALargeEntryOnSlowLinks`, [`slow_link_deposes_leaders.py`](../process-tests.md). The first version of the Go test proposed more than the simulator's limit of pending bytes, so no entry existed; its check that the leader does give way in the end showed that.

**Cost.** Behind an MTU black hole, a leader with 1 MiB of uncommitted entries gives way after 31 s, and with larger ones after up to a minute. A message that needs longer than its timeout still causes an election.

## A second cause: the keepalive ping

**Found by** a run of all scripts, in which the script still failed about once in four. The first guess was that small entries wait behind large ones, and that this was another regression. Both were wrong.

**Cause.** The receiver of entries sends nothing on that connection but a window update for each 4 MiB. So gRPC's client pings every 10 s, and closes the connection if no reply comes in 3 s. The ping waits behind the queued entry. A follower takes the end of the stream for its leader's death, and the repeated entry can meet the next ping. Whether an upload fails depends on its offset from the last ping. With gRPC's log on and the starts spread over 10 s, 5 of 12 runs logged "keepalive ping failed", and 2 failed all three attempts. Release 2b44958 logged it in 3 of 8. A snapshot's connection has the same settings.

**Fix.** The sender of entries or of a snapshot also calls `KeepAlive`, on which the receiver sends an empty message every 5 s. The client then needs no ping while the receiver is alive, and a dead connection still ends after 13 s. In 16 runs, no ping failed and every first attempt succeeded.

| Option | Why not |
| --- | --- |
| A longer ping timeout | gRPC also makes it `TCP_USER_TIMEOUT`, so TCP's backoff would outlast a healed partition. |
| No pings on those connections | An idle one would notice a partition only by losing a new leader's first append. |
| Replies on the stream `Send` | An earlier release ends the stream at the first reply. |

**Test.** `TestSlowTransferOutlastsTheKeepaliveTimeout`. Its first version slowed the sender's writes, and passed without the fix, because gRPC finishes a write before it closes.

**Cost.** One stream and two goroutines for each such connection. Its messages replace the client's pings. A receiver of release 2b44958 lacks the call, and behaves as before.

Calls between coordinators have their own connections and still ping. By reading, a follower cannot forward an upload whose bytes queue for over 13 s. That deposes no leader.
