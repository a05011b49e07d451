# A copy that restarts blocks the activation, with wrong advice

Found by the review of the recovery, who killed the coordinators during `recover activate`.

## How it showed

The restarted copy waited for the other members of its shard, which the manual keeps stopped until the activation. Each `recover activate` then failed after 30 s with "not the leader", and advised to start the shard, restore it or start it empty. A power loss just after the activation has the same effect, since the coordinator starts from a state that precedes it. Starting the other members helps only if they are empty and at their former addresses.

## Cause

The restart rule skips the other members only at the first start of a generation. The remedy, `recover skip-probe`, was only in the page on replication.

## Fix

The error and the recovery page name that command.

Skipping the others at every start of a copy was rejected by reasoning. An old copy of that disk looks the same after the others have joined, and would then lead the generation alone.

## Test

The case "a restarted copy" of `TestPlanRefusesWhatCouldForkTheCatalog`, and the scenario `limit-restarted-copy-waits-for-its-members`.
