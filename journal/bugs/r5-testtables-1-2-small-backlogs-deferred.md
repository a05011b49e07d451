# testtables-1, testtables-2: a disk that other data had filled deferred backlogs that fitted

**Found by** the tester of the changes to history and disks. The fix of [leads-8](r5-leads-8-full-disk.md) caused both; 069217c1 has neither.

| ID | Free space | How it showed |
| --- | --- | --- |
| testtables-1 | 4%, or 330 MB | After an outage of 30 minutes with four edges, the refill took two minutes instead of 20 s, and eight live epochs in a row had no edge. |
| testtables-2 | 1%, or 80 MB | Three edges were cut off for longer than the retention. None of their backlog was ever accepted, so their spools would have dropped it after a day. |

**Cause.** The stages compared only the free space with the disk's size, and then counted epochs. A backfill always stores more than three epochs beyond the retention, so live summaries waited for it, and it waited for each step of the cutoff. A backlog that starts before the cutoff is late, and an edge delivers it in order. Neither rule asked whether the summaries were large beside the free space, which can be 24 GiB and 12 GiB at these stages.

**Fix.** The first two stages defer only once the surplus epochs, or the late summaries, take a quarter of a majority's free space (`store.DiskSpace`). A leader that cannot keep up has far more than that by the time it reaches 5%, and is stopped as before. The feed has no size for an epoch, and adding one would change the stored format. So the leader multiplies the stored summaries by the mean size of those that it has been sent under pressure.

**Tests.** `TestSmallBacklogIsNotDeferredOnNearlyFullDisks`, whose two cases fail with no spare bytes, `TestBacklogIsDeferredOnlyBeyondTheSpareBytes` and `TestFreeSpaceIsThatOfAMajority`.

**Cost.** A backlog can take that quarter. One that exceeds it is still slow, and makes live answers partial meanwhile.
