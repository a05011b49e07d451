# An activation succeeds without a copy that is still starting

Found by the review of the recovery, on real processes.

## How it showed

Shard 1 was restored and shard 2 forced, beside a live shard 0. `recover activate` ran directly after both had started. It printed "Shard 1: unavailable" and exited with 0, although the manual says that it activates all copies. The script went on to start the other members, and shard 1 stayed a read-only copy, whose edges only spooled.

## Cause

A further shard's activation needs no other further shard, and a copy leads only about a second after its start. It counted as a shard that is down.

## Fix

A shard without a leader is needed if one of its coordinators replies as a copy, so the command waits for it. A copy that does not listen yet cannot be told from a shard that is down, so the output advises to repeat the command for an unavailable shard.

## Test

The case "a further copy that is starting" of `TestPlanRefusesWhatCouldForkTheCatalog`.
