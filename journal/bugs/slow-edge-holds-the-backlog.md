# One slow edge held every other edge's backlog to its pace

**Found by** reading `hasBackfillSpace` against `selectBackfills`, for the promise that a slow minority delays no other edge.

**Trigger.** Three coordinator processes with the default retention, five production uplinks, and an outage of six hours (2,160 epochs). One edge takes 0.7 s for each summary. An edge that is silent does not trigger it, because it loses its position after 10 s.

| | Position of the four other edges, after 15 s and 30 s | History after 180 s |
| --- | --- | --- |
| Before | 224 to 256, and unchanged | 236 epochs, at the slow edge's pace |
| After | 998 to 1,030, and all 2,160 | The others' region was complete after 30 s |

**Cause.** An edge that falls 60 epochs behind is a group of its own, and the cutoff waited for every group. The group ahead pauses when the retention plus 30 epochs lie between the cutoff and itself. The cutoff gave up on a group only when the retention plus 180 epochs were stored behind it, and only live epochs could supply the difference. So the fleet followed its slowest edge for about 25 minutes. The scheduler's own test has no store, and so never lacked space.

**Fix.** The cutoff stops waiting for a group once one of at least as many edges is a retention ahead. The rest of its backlog is late, and is counted once. `TestSlowEdgeDoesNotDelayTheBacklogOfAnother` fails without it.

**A wrong guess.** History leaves an epoch without any summary unrecorded while a backfill precedes it, which looked like a second way to hold the cutoff. The cutoff passes such an epoch, however, and the test passes whether or not a late backfill delays its record.

**Rejected on paper.** Giving the group ahead space for as long as another holds the cutoff: the disk would then hold the whole outage.

**A wrong first test.** In virtual time, a route that is blocked for seconds still delivers 5 epochs a second, since credits are granted again every 3 s. The cutoff there moves only 65 epochs in each interval of 10 s, so that edge was hardly the limit. That step also caps a backlog at about 65 times real time whenever history keeps up.
