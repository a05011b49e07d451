# fleet-13, fleet-23: `contract set` misstated a cost and an epoch

The review of the control plane found both.

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| fleet-13 | `--dry-run` priced a watch on the second shard at +0.0%. It took 20 times the work. | Only the first shard's summaries were searched for the key. | The first shard asks each other leader for its statistics with the new keys. A shard that does not reply in 2 s, or runs the previous release, is named, and the cost is stated as unknown. | `TestDryRunFindsAWatchedKeyOnEveryShard` |
| fleet-23 | A budget that was set 0.3 s before a boundary was passed by 65% in the epoch that the command named. | The contract was dated at the next boundary, and its plans take up to 0.85 s to reach the edges of another shard. | It is dated one second ahead. | `TestContractInTheLastSecondAppliesOneEpochLater` |

The later date alone would have moved the bug. The planner used the newest contract at once, so a raised budget could have reached the epoch before the named one, whose verdict has the old budget. The planner now waits for the contract's epoch to be the next.

**Cost.** One contract change in ten applies 10 s later. Samples and bytes do not change.
