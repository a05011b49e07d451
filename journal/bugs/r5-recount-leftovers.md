# Three faults around a recount

The tester of the changes to the spool listed these as leads, and the tester of the changes to the edge tried them. [Recounts](../recounts.md) were unreleased.

## `edge --leave` skipped the recount

A host was cut off during a change of the map, its edge was stopped, and `sketchmon edge --leave` delivered the spool. Those epochs stayed degraded with `configuration_mismatch`, although their samples were on the disk. That command neither opened the records nor fetched a map, and now does both. Like a running edge, it waits up to 30 s for the map. The test is `TestLeaveOfAStoppedEdgeCountsUnderTheMapThatItGetsLate`.

## Records outlasted a release with an error

If the disk stalled for over a second during a release, the records stayed, because the released summaries might not be durable. No summary was held afterwards, so nothing deleted them, and they counted against the room of the next outage. A real edge kept 1.3 MB, and none without the stall. The edge now also deletes them after it has synced a summary while none is held. The test is `TestRecordsAreDeletedAfterAReleaseWithAnError`.

## A long release ended a healthy stream

The goroutine that releases summaries also stops the stream's watchdog. If a reply started a release of over 15 s, the watchdog ended the stream, and an edge took its relay for silent. Only a unit test has shown that: the longest release of a real edge took under 10 s. The timer now checks whether the reply has arrived. The test is `TestAnsweredStreamOutlastsALongRelease`.
