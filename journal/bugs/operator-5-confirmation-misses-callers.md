# A confirmation passed although a lost edge was running

ID: operator-5, testoperator-3, testoperator-9. Found by the reviews of the operator's tools.

## How it showed

`fleet confirm` passed before a lost edge had dialed, while a host retried with a lost join token, and after the manual's repeated removal had hit a newer edge of that name. Answers were complete without them, and the status showed no unknown edge.

## Cause

The list of callers is in memory and starts empty. It had only IDs without a record, and was hidden after the confirmation. The manual repeated every change, also the recovered ones, and in the wrong order.

## Fix

The confirmation waits until a member of every shard has run for 30 s. It fails for an unreachable shard, an unknown token, a known ID with another token, and a caller that was enrolled after the backup and removed since the recovery. The status always lists unknown edges. The manual repeats only missing changes, in their order, and has `fleet token create` and `alerts set`.

## Test

`TestConfirmationWaitsUntilEveryEdgeCanHaveDialed`, `TestConfirmationObjectsToTheRemovalOfARecoveredEdge`, `TestSoleShardTakesNoSummaryAndNoJoinBeforeTheConfirmation`, and the three scripts.

## Cost

`fleet confirm` takes up to 30 s, and needs `--ignore-unknown` while a shard is down.
