# The demo enrolled its edges before the cluster had a leader

**Found by** a run of the test suite at a load average of 270.

**Symptom.** The demo exited with "upload the customer map: shard 0 is unavailable", while five of its six coordinators had yet to listen.

**Cause.** Its wait for a leader accepted any reply to `status`, which works without a quorum. The wait for the next epoch usually hid that.

**Fix.** It waits until the coordinator is ready and every shard has a leader.

**Test.** `TestDemoWaitsForCoordinatorsThatStartSlowly` delays all coordinators but one.

In the same run, the case "shared machines" of `TestFaults` saw no transfer of leadership, which it requires. See [its entry](shared-machines-without-a-transfer.md).
