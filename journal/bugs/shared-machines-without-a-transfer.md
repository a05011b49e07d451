# The fault test of shared machines saw no transfer of leadership

**Found by** a run of the test suite at a load average of 270. The run had no violation, and failed only for its required count of transfers.

**Cause.** The test isolates the machine of the first shard's leader for 4 s, kills that of its next leader for 3 s, and waits for the preferred leaders. Nothing in that makes a transfer due. The first leaders depend on the order of the starts. Under load an election can outlast a fault, as one did on a core shared with 24 busy loops. If the second fault hits the third machine, which neither shard prefers, elections alone restore both leaders. The failed run kept no logs, so its exact sequence is unknown. Its three epochs show that the wait ended at once.

Five runs, four of them on one overloaded core each, did not repeat the failure. A copy of the test that starts from the preferred leaders and kills only the third machine did.

**Fix.** The product was right, and the test lacked its precondition. It keeps its faults, seed and checks. It then kills the preferred leader, restarts it once another member leads, and waits for the return again. The same copy passes with that step. A needless election that the preferred member wins could still replace the transfer.

**Cost.** About 30 s in that case of `TestFaults`, which runs beside the others.
