# core-1: a range is complete and short while a Raft snapshot is installed

- **Found by:** the review of the core.
- **How it showed:** a follower answered 800 of 2,000 packets as complete, with 20 of 20 edge-epochs.
- **Cause:** a snapshot is installed with an excise, which also removes the keys from an open Pebble snapshot. An absent header read as a region without edges, and the range's proof accepted an edge that any one period covered.
- **Fix:** two changes.
  1. A read checks at its end that its Pebble snapshot still has the index with which it began. The excise removes all keys at once, so a read that has missed any key also misses the index. The router then reads again.
  2. `provePeriod` compares a period's table with that period's roster, if the table states nothing of an edge that is enrolled throughout the range, is absent although its marker lists it, or precedes a recovery. A difference is `not_recorded`.
- **Test:** `TestReadDuringTheInstallationOfASnapshotFails`, `TestPeriodWithoutItsTableIsAGap`, `TestPeriodThatContradictsARecoveredRosterIsAGap`.
- **Cost:** two more point reads for a view, and a bitmap operation for each period. After a recovery, a range loads the roster of each older period.
- **Tried and rejected:** Pebble's file-only snapshot. In v2.1.7 its `Get` builds a whole iterator, and an ingestion panics if it finds such a snapshot in transition; neither was measured. Loading every period's roster: in an autoscaled fleet each is a new one. The first version compared a roll-up with all of its epochs, and gave an edge a gap of 362 epochs in a range of 4, because a cluster's first hour starts before the cluster.
