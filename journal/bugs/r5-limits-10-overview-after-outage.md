# limits-10 (K36), K44: the overview timed out after an outage of 100,000 edges

**Found by** an earlier round, and reproduced by the tester of limits.

**How it showed.** After 15 minutes without a summary, the overview's reads failed after 30 s, and the next range of a healthy region got status 429. The coordinator peaked at 7.7 GB.

**Causes**, by their share of a profile:

| Cause | Fix |
| --- | --- |
| The series of one region read all 4,000 regions in each step, for its total and its coverage. | It reads that region and the fleet, unless the region has a gap that the fleet lacks (`aggregate.ViewRegions`). |
| A read of one idle region decoded its whole block of 64: 66% of the time. | It skips the others in the wire format (`history/idlewire.go`). |
| A step of the fleet decoded 100,000 messages into two maps, and sorted those twice. | It sums idle edges in an array, and only an edge of which something else is known enters the maps (`history/silent.go`). |
| Each second, a search for unknown loads read the store twice for each edge that had never reported. | The next search waits 20 times as long as the last one took. |
| 32 running steps charged their queue without a limit, and later reads repaid that for minutes. | A step waits while the debt exceeds 5 s of the queue's cores. |

**Result.** On a machine with a load average above 50, the four concurrent reads took 6.5 to 23.5 s, within the third of four cores that queries get while edges are absent. A series alone took 2.4 to 6.3 s, and the peak was 2.4 GB.

**Tests.** `TestStepOfAnOutageAllocatesNothingForEachEdge`, `TestSumsOfSilentEdgesChangeNoAnswer`, `TestCountOfOneRegionReadsTheOthersOnlyIfTheFleetCoversMore`, `TestLongQueryLeavesALimitedDebt`.

**Not chosen.** A cache of the replies for equal steps of an outage would have helped only where the whole shard was silent.

**Cost.** While summaries have priority, a long read now keeps to its share of the cores, and so takes longer. A step still takes time for each missing edge, and a range with late tables or a gap in history uses the maps. The lists of live epochs, which alerts and the fleet view read, are unchanged.
