# access-2, limits-18 (J7): clients that stopped reading held memory and positions in a queue

**Found by** the testers of access and of limits.

**How it showed.** 56 unread replies of 19 MB took 2.3 GB. Four paused readers of an export made a fifth get status 429 for 30 s.

**Cause.** A JSON reply was written after its position in the queue was released, and nothing counted its bytes. An export was written before that release.

**Fix.** Every reply of over 64 KiB reserves its bytes before it leaves its queue, once for all the clients that share it. The export of one period is encoded first and sent the same way. A write that makes no progress for 2 s fails once another request waits for its bytes, or for the position that a streamed export holds (`api/server/replies.go`). Releasing the position alone would have given exports the first bug.

**Tests.** `TestUnsentRepliesStayWithinTheirPool`, `TestPausedClientLosesItsReplyOnlyToAWaitingOne`, `TestPausedStreamLosesItsPositionInTheQueue`.

**Cost.** Under contention, a client that pauses for 2 s gets a truncated reply, which its length or its framing reveals. Clients that read slowly but steadily can still make other large reads get 429 for up to 30 s.
