# A reused data directory counts for an edge of another cluster

Found by the review of the spool, by reading, and reproduced on real processes.

## How it showed

A host reported to one cluster as edge 1, and was then started with the same data directory and the credential of edge 1 of another. If either cluster had been restored, the edge sent its retained summaries as a refill, and the second cluster accepted those of epochs in which its own edge was enrolled. It stated 1,000 packets as complete for each of three epochs in which that edge had not run.

## Cause

A receipt identified its sender by the edge ID alone, and every cluster numbers its edges from 1.

## Fix

| The receipt also has | Result |
| --- | --- |
| The token's checksum | A rotation would end the refill of the day before it. |
| The authority's checksum | So would a replacement of the authority, which a restore may need. |
| The cluster's ID | It needs a protocol change, and release 94e35a2e states none. |
| Both checksums, of which one must match | Chosen. Only a change of both ends the refill. |

## Remains

A summary that was never acknowledged has no receipt, so it is still sent under any credential with its edge ID, as in release 94e35a2e. A fix would store the sender for the directory, and discard the backlog when it changes. That would also discard it after a change of both the token and the authority, so it needs the cluster's ID.

## Test

`TestEqualEdgeIDRefillsOnlyItsOwnCluster`. `TestKnownBugPendingSummaryGoesToAnEqualEdgeIDOfAnotherCluster` shows what remains.
