# testledger-2, testledger-6: corrections of dates that succeeded wrongly

Found by the review of the bookkeeping.

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| testledger-2 | `fleet update --since` succeeded while another shard was cut off. That shard answered as complete without the edge until the partition ended. | The call waited only for the edge's own shards. Another shard asks those only if its roster has an edge of theirs in the scope. | A start that does not move later waits for every shard, and otherwise fails with the name of the shard. | `TestEarlierStartFailsUntilEveryShardHasIt` |
| testledger-6 | After a day, `fleet remove 'web#1' --as-of` accepted a time that excluded three summaries. | The check subtracted every gap of the name, also those of a later edge. It also took `shard_refused` for the absence of a summary. | It finds the edge's own gap by `covered_ids` and the order of IDs, and fails on that reason. | `TestGapsOfAnotherEdgeOfTheNameAreNotCounted` |

The scripts are `since_misses_cut_off_shard.py` and `as_of_excludes_earlier_summaries.py` (since [replaced](../process-tests.md)).

## A failed `--since` was stored

The first fix stored the start and then failed, and the cut-off shard went on answering as complete while the others named the edge as missing.
The call now commits an announcement, and stores the start only once every shard has copied that. A shard that has an unexpired announcement asks the first shard
before it answers for those epochs, and marks them if it cannot. The announcement expires by its date, so a crash or a second call needs no cleanup.
`TestEarlierStartFailsUntilEveryShardHasIt`, `TestShardWithoutTheFirstMarksAnnouncedEpochsUntilTheAnnouncementExpires` and the script's `--after-failure` show it.
That case of the script demanded a partial answer after any failure. It now accepts a complete one if no coordinator expects the edge, also after the partition.

| Option | Why not |
| --- | --- |
| Mark the answers of any cut-off shard | Every epoch of 31 days can be corrected, so all would be partial. |
| Only check that the shards are reachable | A partition can begin between the check and the commit. It is all that happens before feature version 3. |

The first version of the refusal named no time, so repeating an age gave a later start. [`repeated_since_moves_date.py`](../process-tests.md) caught that. It now stores the start with the time
from the error, and then checks as before that the age does not move it.

With a whole shard paused, the failure took 186 s, as the review of the fixes to pruning and corrections found: the client also waited for each paused coordinator.
The error now has the type `shard_unconfirmed`, which is final (`TestUnconfirmedShardIsNotTriedOnOtherCoordinators`). The operator repeats the call if the shard was only in an election.

## Cost and limits

An earlier start is refused while any shard is unreachable. If that lasts an hour, the edge deletes its summaries from before its first epoch, and the correction then marks those epochs.
With several shards, each attempt adds a change, and for about 30 s each query of the other shards calls the first. A shard that is cut off in that time marks every epoch since the announced start.
If edges of one name have gaps on several shards in one period, the check takes the smallest gap, and can refuse a right time.

`TestEarlierStartIsRefusedAfterItsAnnouncementHasExpired` covers the check of the announcement's expiry. That check precedes the proposal, so the start has the same 5 s to commit as any other change. A commit that takes longer is unmarked only on a shard that refreshes after those 5 s and is cut off before the commit. The call then fails, and says that the correction is stored. That sequence was later [reproduced and fixed](r5-J11-slow-commit-of-an-earlier-start.md).
