# K34, J23: revisions did not say which shard had changed

Both were known bugs, from reviews.

**K34.** A shard's return after an outage beyond the retention gave the rules of other shards an error. An epoch counted as revised for every rule if any shard had gained a summary. It now does so only for a rule with edges on that shard. That alone, my first guess, did not pass the test: `raiseRevision` also replaced the evaluated revisions with the listed ones. It so forgot the shard that had deleted the epoch, whose minute became due. It now merges them. Test: `TestRestartedShardGivesNoErrorToTheRulesOfAnotherShard`.

**J23.** A restored shard could return with other summaries at an evaluated revision, and those before the last change of the rules were not evaluated. The state now stores each shard's generation, and a new one discards that shard's evaluated revisions from its first lost epoch on. Test: `TestFloodOfARestoredShardFiresAtAnEvaluatedRevision`. No script has run this with real processes.

**Cost.** After a restore, a lowered threshold can fire a late alert for that shard's last 30 minutes.
