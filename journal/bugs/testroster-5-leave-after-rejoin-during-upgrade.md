# testroster-5: during a rolling upgrade, a host that had joined again could not leave

Found by the review of the roster's fixes. The leave failed with one undelivered summary, and later answers were partial.

Before feature version 3, a new edge starts at the end of the previous edge of its name. The host sealed the epoch before that under
its new ID, and the coordinator made it keep that summary for an hour, for a correction that `--since` refuses.

`mayEnrollLater` now holds no summary of an epoch in which an edge of the same name is expected. The test is
`TestSummaryInTheEpochOfAnEarlierEdgeOfItsNameIsNotHeld`. The cost is a scan of the roster for each summary that is held.
