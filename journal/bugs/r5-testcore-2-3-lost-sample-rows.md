# testcore-2 and testcore-3: sample rows were lost in the spool and on a slow uplink

The tester of the core found both.

**The spool held minutes.** Rows kept the last plan's weights during an outage, so a busy edge filled its quarter of `spool_bytes` in 25 to 89 minutes, and silently deleted the oldest. Once pending minutes take half of that limit, each further epoch now gets an equal share of the rest of the day, as summaries do, and `Draw` raises the weights to keep to it. The share is computed again in each epoch from the real sizes, so the estimate of 48 bytes a row need not be exact. The deletion of a pending minute is logged. The cost is accuracy: with the default, the later epochs of a long outage have at most about 75 rows, or 35 for each of two directions. `TestSpoolHoldsADayOfRowsOfAFlood` shows it.

**A backlog never passed.** A call had over 1 MiB and 45 s, and was repeated at that size after each timeout. Its timeout now grows by a second for each kB, which is safe because the uplink closes a dead connection itself. Calls start at 128 KiB, and are sized to take about 10 s. Halving alone would not do, since one minute can take longer than 45 s. The cost is three more calls for a long backlog on a fast link. `TestBacklogOfRowsPassesASlowUplink` shows it.

Client sockets also have `TCP_NOTSENT_LOWAT` of 16 KiB, so that a live summary does not wait behind rows in the kernel.

**J8 stays open.** A restore loses the hinted rows of a host that has left, like that host's summaries since the backup. The host is gone and the owning shard was unreachable, so the restored shard had the only copy. Refusing the hint would lose the rows in every case. The scenario `rows/limit-restore-loses-hinted-rows` shows that the answer is marked.

**A plan without a table was not stored.** The tester noted that from the code. Without the dimension `customer`, an edge that restarted in an outage drew no rows, and lost those older than its sample memory. Such a plan is now stored once an hour. `TestPlanWithoutATableOutlastsARestart` shows it.
