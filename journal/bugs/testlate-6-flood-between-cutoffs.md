# testlate-6: a flood that arrived between two shards' cutoffs gave neither an alert nor an error

**Found by** the review of the late alerts, with a `retention` of one minute and a shard whose cutoff lagged after a restart.

**Cause.** The shard accepted the summary above its own cutoff, so it noted no late arrival. The first shard had deleted that epoch, so the sum of the shards' revisions lost as much as it gained, and the epoch was not evaluated again. A retention of 30 minutes or more has a limit by the clock that covers this.

**Fix.** With several shards, a summary also counts as late if it is past the retention by the clock, less one epoch for its evaluation. Its rules get the error, and its minute is evaluated.

**Tests.** `TestFloodThatArrivesBetweenTwoShardsCutoffsGivesTheRuleAnError` and [`flood_between_cutoffs.py`](../process-tests.md). My first version of the test never moved the cutoff, which waits for newer stored epochs.

**Cost.** A rule can have the error although every shard still had the epoch, and it was evaluated. A shard takes its own retention for that of the others.
