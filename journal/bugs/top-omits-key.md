# top-omits-key: a pulled ranking was complete without its largest key

- **How it showed:** with a quarter of the edges paused, a pulled `top` is partial, and its round is cached for 2 s. Repeated within that time after the edges resumed, it was complete and lacked the largest key.
- **Cause:** `refineTop` counts the first round's keys again. It rejected a second round that covered less, but accepted one that covered more, or as many other edges. The answer then had the first round's keys under the second round's coverage.
- **Invariant:** an answer has the coverage of the round that chose its keys, or states how large an omitted key can be.
- **Fix:** the second round is used only if it covers the same edges. Otherwise the first round is the answer, and it is partial. Ranking again instead would cost a third and a fourth pull and could fail in the same way.

Every read with several rounds was checked against the invariant.

| Read | Result |
| --- | --- |
| `refineResults`, a pushed ranking refined by a pull | Already compared the edges. |
| `rankEstimates`, a ranking across shards | **Same bug.** After its last attempt it returned a stale selection unmarked: a test omitted a key of 20,000 packets from a list that ended at 666. The added traffic now goes into `max_omitted_estimate`. |
| The same, pulled | **Same bug.** A pull's revision is its number of edge-epochs, so two rounds with different edges looked equal. The edges are now compared too. |
| `boundOmittedSplitKeys` | Already fell back to the total. |
| `changes` | Allowed for the growth of the total, but a lost edge could hide an added one. Such an answer was partial; its bound now is the whole total. |
| The `SHARE` column under a filter | **Same kind.** The filtered total is a second query, which could cover other edges. The column now shows no share then. |
| Alert candidates | The longer ranking replaces the shorter one, and nothing is combined. |
| `series`, `percentile`, `verdict` | Each step or check has its own coverage. |

Tests: `TestPulledRankingHasTheCoverageOfTheRoundThatChoseItsKeys`, `TestRankingOfChangingShardsAllowsForTheKeysOfAddedEdges`, `TestLostEdgeDoesNotHideTheTrafficOfAnAddedOne`, `TestSharesNeedATotalOfTheSameEdges`.
