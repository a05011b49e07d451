# A merge dropped a lost peak packet rate

Found by reading, by the work on the customer maps. It affects sampling rates and budgets, and no count.

**How it showed.** In the test cluster, an edge got `--peak-packet-rate` after the backup, and a new token after the restore. The merge left it with the backup's rate.

**Cause.** Any change of an edge since the restore made all of its undated fields take precedence.

**Fix.** The returning shard also sends each edge's rate at the backup. If the first shard still has that rate, it takes the lost one.

**Test.** `TestMergeRepeatsThePeakRateOfAChangedEdge`.

**Cost.** One field in the lost changes. A rate that was set after the restore to the backup's own value is no change, and yields to the lost one.

**Rejected.** Treating every former rate as revoked, as for tokens: an operator may well return to a former rate.
