# Three ways around the mark of an undated update

ID: testtools-1, testtools-2, testtools-5. Found by the review of the operator's tools.

A `fleet update` that is repeated after a restore has lost its date, so both regions are partial from the backup until then. In each case below they were complete and wrong.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| testtools-1 | `count --expand regions` gave exact rows under the backup's regions. | Only the request's own scope, the fleet, was looked up. | Each row is looked up. The answer is partial if any region is, also one that has no row. |
| testtools-2 | An update that needs a lost `region move` was refused before the confirmation, as was the move. After it, the update was not marked. | Only an update of an unconfirmed roster counted as a repetition. | The refused call is recorded, and marks both regions from the backup. The same update within a day extends the mark to its own date. |
| testtools-5 | A merge unmarked an edge's return to its first region, which the other shard had never seen. | Any assignment with that value dated the update, also the enrollment. | Each update needs an assignment of its own, after the backup and in order, that is not itself a repetition. |

## Test

`TestSplitMarksTheRegionsOfAnUndatedUpdate`, `TestUpdateThatWaitsForAMoveIsUndated`, `TestMergeDatesOnlyTheUpdatesThatTheOtherShardHas`, and the three scripts.

## Cost

A change gains `postponed_updates`. A refused update that was a mistake leaves its regions partial from the backup until the call.

## Rejected

- Allowing a move before the confirmation: a restored shard confirms no fence until it knows the lost moves.
- A flag on a later `fleet update`: an operator who omits it gets the wrong answer.
- A mark that lasts until the update is repeated: after a mistyped region, it would never end.
