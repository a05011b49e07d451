# testwire-1: a replaced sFlow edge was complete in the epoch in which its exporter returned

Found by the review of the edge, as a missed case of [testcore-7](testcore-7-sflow-roster-file.md).

**How it showed.** An edge started with a new data directory during an outage. Its stopped exporter returned 8 s into an epoch, which later was a complete 120 for a true 200.

**Cause.** When the shard's copy of the exporters arrived, the edge discarded only the epochs before that of the exporter's first datagram. Nothing had marked the late start in that one, since the exporter was not expected then.

**Fix.** If that epoch is finished, it is discarded too. Otherwise it gets the loss of a late start, as after any restart.

The review also read that the discard ran once, and so missed a summary that was being synced, was unreadable, or was not yet spooled. The edge now remembers the result, and applies it to every held summary of an epoch that ended before the copy arrived (`TestEdgeDiscardsSummaryThatIsSpooledAfterTheRestoration`).

**Tests.** `TestLateRestorationNamesTheEpochsThatLackAnExporter`, `TestRestorationMarksTheOpenEpochOfAReturningExporter` and [`replaced_edge_offline.py`](../process-tests.md).

**Cost.** A replaced edge that starts during an outage also loses the epoch of its last exporter's first datagram.
