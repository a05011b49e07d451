# An absent shard gave the rules of other shards the error about late traffic

**Found by** a run of [`shardless_false_errors.py --cut`](../process-tests.md), the reproduction of [testlast-3](testlast-3-false-rule-errors.md). It came with the [cursor on the feed](../alert-feed.md), and was never released.

**Symptom.** One rule's edges were all on a shard that was cut off. Once the outage exceeded the retention or 30 minutes, the rules of the healthy shards had the error "reported too late", although they had evaluated every epoch on time.

**Cause.** An epoch's revisions count as evaluated only once every rule has evaluated them. That one rule failed in each epoch, so the healthy shard's minutes became due. A rule on the fleet did not cause it, since its answer is partial and not an error.

**Fix.** A rule that fails as unavailable no longer holds back the revisions of shards on which it has no edge. The absent shard has no listed revision, so its return revises the epoch, and the rule then evaluates it.

**Tests.** `TestCutOffShardGivesNoErrorToTheRulesOfAnotherShard`, with a rule on a region and one on a label. `TestRuleOfAnAbsentShardEvaluatesTheEpochsThatOtherRulesHaveFinished` checks that the skipped rule misses no flood.

**Wrong guesses.** My first test had no rule on the absent shard, and passed. My first fix compared only regions and edges, and a rule on a label still caused the error.

**Still open.** If the shard was stopped instead, for longer than the retention, its return gives that error to the other shards' rules for 10 minutes. It lists epochs that they have deleted. `evaluateLateEpoch` takes each as revised for every rule, and their minutes also become due, probably because `raiseRevision` replaces the other shards' evaluated revisions. No flood was missed in 12 variants of the outage. `TestKnownBugRestartedShardGivesAnErrorToTheRulesOfAnotherShard` shows it.
