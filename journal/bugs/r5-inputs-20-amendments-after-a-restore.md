# inputs-20: a restore lost the `late_evidence` of a stopped edge

Found by the tester of inputs; it was the known bug K1. A rate change marked epochs after a backup, the edge stopped for good, and the restored shard answered them as complete and ten times too low.

## Cause

Only a running edge repeats its amendments.

## Fix

After a restore that includes shard 0, each edge with exporters counts as having amended the hour before the backup, until it reaches the restored shard. The shard records that in a blob, from which it derives the marks at each read, so no command has changed. An edge that returns with a new data directory has nothing to repeat, and the hour becomes a stored amendment.

Storing that amendment at the confirmation for every absent edge was rejected: no command removes a mark, so an edge that reconnected a minute later would have kept a partial hour for good.

## Test and cost

`TestRestoreMarksTheLastHourOfAnEdgeUntilItRepeatsItsAmendments`. An sFlow or NetFlow edge that had stopped shortly before the backup is marked without need.

The catalog keeps only a shard's last activation, so a second restore first dropped the marks of an edge that had not returned. They now also follow from the earlier restore's blind span (`TestSecondRestoreKeepsTheMarksOfAnEdgeThatIsGone`), unless its confirmation stated that nothing was lost.
