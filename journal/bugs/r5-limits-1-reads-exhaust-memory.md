# limits-1, limits-2, limits-3: one permitted read took a coordinator out of memory

**Found by** the tester of limits, with a cap of 4 GiB on real processes.

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| limits-1 | A series of `0.0.0.0/0` on 200 edges killed two of three coordinators. | Each of 32 steps decoded and merged every key in the prefix, and built a map of their thresholds. | A count splits its ranges at each other's ends, and adds each key to its part while it decodes (`history/keyranges.go`). | `TestCountOfWidePrefixNeedsNoMemoryAndItsRankingReservesIt`, `TestCountOfNestedPrefixesIsExact` |
| limits-2 | The series of one link among 409,600 took 400 MB a step. | `GroupTotals` looked up the name of every interface, and built a table for each. | It builds only the named groups, and looks up a name only if one of them has its value. The total and the coverage still take all interfaces. | `TestCountOfNamedGroupsBuildsOnlyThose` |
| limits-3 | Four rows of an export by steps took over 4 GiB under a map of 2,000,000 names. | Each step counted and formatted every name, and four ran although the reservation was capped. | A large map is counted in batches, and a step first reads dense counts to find the customers with traffic. Only as many steps run as are reserved. | `TestExportOfLargeMapCountsFewKeysAtOnce`, `TestExportNeverJoinsBatchesOfDifferentTraffic` |

Rankings, autonomous systems, countries and baselines do need whole tables. They reserve their memory from [one budget](../read-memory.md) (`TestGrowingReadsAllFinishWithinThePool`).

**Cost.** Under contention a large read can run twice. An export of over 400,000 customers is refused with 503 if summaries arrive during each of three attempts, since batches of different edges would make no one answer.

**Wrong guess.** A ranking without a limit looked like the way to list a step's customers. It can read reduced tables, and a shard of the previous release would have done so silently.
