# testroster-3, testroster-6, testroster-7: failed starts had no record, or one that was too long

Found by the review of the roster's fixes.

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| testroster-3 | A host failed on a full disk, joined, left, and failed again in the same boot. Answers were complete without it. | `PrepareRefusal` took the request for a repetition of the ended record of its `host_id`. | A failed start at or after that record's end adds a record. | `TestHostThatLacksACredentialAgainGetsAnotherRecord` |
| testroster-6 | After a partition, hosts that counted were also missing as refused, without an end. | The host's own retry reached the first shard before its pending failed start, and so ended nothing. | Every path that sends a join first forwards the failed start of its host. | `TestJoinDoesNotOvertakeItsFailedStart` |
| testroster-7 | A second process failed on the lock of a running edge. The host's next join made the epochs since then partial. | The running edge never deleted the `start.yaml` of that process. | An edge deletes the file when it is told to stop, and in `Leave`. A start that fails during a leave is recorded anew. | `TestStartThatFailsBeforeALeaveDoesNotDateTheNextJoin` |

Cost: `fleet remove` no longer hides a host that keeps failing on its disk. Its next attempt adds a record, as a removed host that runs joins again.
