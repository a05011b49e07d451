# testlast-3: a fault of another shard gave rules an error

**Found by** the review of the last fixes, as two leads. Both were real.

**"Reported too late".** While a shard was cut off, a rule that pulls got this error for a region of another shard. An epoch is evaluated again by every rule when its revision rises or one rule has failed on it, and after 15 minutes the pull is refused. A late summary of any other scope had the same effect. The rule now stores how many summaries it has evaluated in each epoch, and has the error only if its scope has more. That is in the replicated state, since a new leader would otherwise raise the error again.

**"Shard is unreachable".** Every rule with a `window` had this error for any shard. It now needs a shard that has an edge of the rule's scope, or may know a joining host of it.

**Tests.** `TestEpochBeyondAPullIsAnErrorOnlyIfItsScopeHasGainedASummary`, `TestUnreachableShardIsAnErrorOnlyForTheWindowRulesOfItsEdges`, and [`shardless_false_errors.py`](../process-tests.md). The second test takes over the check of that error from `TestEdgeWithoutTablesCausesAPull`, whose shard had no edge.

**Cost.** Under 2 kB of state for each rule that pulls.
