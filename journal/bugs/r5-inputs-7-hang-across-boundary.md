# inputs-7: a loop that hung for 17 s was never noticed

Found by the tester of inputs. A worker hung from second 2 of one epoch to second 9 of the next, which was complete with a tenth of its packets.

## Cause

Only an epoch without any call counted as a hang.

## Fix

Each call sets a flag, which the edge's poll clears about twice a second. A poll that finds no call for over an epoch degrades its own epoch. A clock reading in each call would have been exact, but costs more than a small batch.

## Test and cost

`TestHangAcrossABoundaryDegradesTheEpochInWhichItEnds`. Each call has one more atomic load. A worker must now be called every 10 s, not just once in each epoch.
