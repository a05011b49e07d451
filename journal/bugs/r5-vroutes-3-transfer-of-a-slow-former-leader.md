# vroutes-3: the transfer of a former leader kept the shard without a quorum

**Found by** the tester of the change that lets [a transfer outlast an election](r5-limits-11-transfer-outlasts-elections.md). 069217c1 did not have it.

**How it showed.** During a copy of 50 s to an empty coordinator, the leader's uplink fell to 20 kB/s. The shard had no quorum for the next 130 s, when each of two runs ended. 069217c1 had one again within 25 s, and the copy after 59 s.

**Cause.** The transfer filled the slow link, so that the two voters could keep no leader. Nothing ended it, and the receiver takes one transfer at a time.

**Fix.** After a change of leader, the sender tries a read each second, and ends the transfer if none has succeeded for 15 s.

A limit on the transfer's rate was rejected on paper. The sender sees no progress while its last buffered megabytes drain, and a link may have been slow from the start.

**Result.** In two runs, the quorum was back within 41 and 74 s, and the first had its copy after 82 s. In the second, the slow member won the election again, and the copy was unfinished after 130 s. The script of limits-11 still passes.

**Test.** `TestFormerLeaderWithoutAQuorumEndsItsTransfer`.

**Cost.** An outage of over 15 s restarts the copy. A former leader whose link is slow only toward the receiver still finishes its transfer.
