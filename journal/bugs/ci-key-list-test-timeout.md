# The key list test failed in CI under the race detector

- **Found by:** CI, in one run. The same commit had passed on a development machine.
- **How it showed:** `TestKeyListsWorkAcrossShardsAndAFailover` ended with "ams-1 has no list for epoch 180000002" after 60 s.
- **Cause:** the test, not the planner. It submits epochs until every edge has a list, and gave that loop 60 s of wall time and the planners 0.8 s of each epoch. One epoch is 370,000 samples, which take 6 s under the detector on an idle machine. Beside seven other packages it took over 30 s, so the loop ended after the second epoch, which is the first that can have lists.
- **Fix:** the loop is limited to 8 epochs instead of a time, and the planners' time doubles in each. On an idle machine, 60 s allowed more epochs than that. CI runs the packages that only compute apart from those that run clusters in real time.
- **Wrong guess:** that a new leader sent its update before the edges had connected. The line number shows that the test had not reached the failover.
- **A second cause:** at a load of 150 on 32 cores, this test and `TestChurnLeavesAnswersComplete` then failed after about 170 s. A coordinator closes a connection that is silent for 150 s, and the tests' edges sent no clock probes. They now send a message each minute.
