# inputs-1, 2, 13, 15, 18: a discontinuity left earlier epochs complete

Found by the tester of inputs, with real processes.

## How it showed

- inputs-1: a stall of 7 s on an sFlow path lost 64% of an epoch, which was complete.
- inputs-2: an exporter that returned just after a boundary erased its outage from the previous epoch.
- inputs-13: the lost first burst of a domain that had sent only templates was never marked.
- inputs-15: a restart of the edge or the exporter separated a fault from its evidence.
- inputs-18: a quiet sFlow agent's gap marked only the epoch that revealed it.

## Cause

Each protocol had its own rules for the time before a discontinuity, and each rule had exceptions. sFlow had no amendments. A stalled stream became a second exporter, whose numbers were compared with nothing. Silence was measured from the latest datagram, even one after the epoch.

## Fix

`telemetry.Amendments.AmendSince` is the one result of a gap, a restart, a succession, lost samples, a death or a changed rate. Both protocols keep `telemetry.Gaps`. `Activity.MeasureSilenceAt` gives the silence that spans an epoch's end. An sFlow datagram continues its stream if its number advances, and its uptime has not outrun the stream's least delayed datagram.

A stream that has yet to confirm a sealed epoch stores a `Checkpoint`, which the next run compares with its first datagram. Comparing with the periodically stored header would have amended up to 5 minutes after every crash. The first version stored one for any silence at the boundary, and a case of `test/finds` showed that every crash then amended a slow agent's last epoch. A silence of up to 1.2 s now needs a checkpoint only at a stop (`TestCrashAmendsOnlyAnEpochThatEndedInSilence`).

A restart keeps the discarded announcements, to compare them with their successors.

## Tests

`TestModelExporterIsCompleteIfHealthyAndTrueIfComplete` and `TestModelAgentIsCompleteIfHealthyAndTrueIfComplete` run ten faults over ten dialects and sFlow. With 300 seeds, the second showed that a restart within 250 ms lost samples unmarked; a silence of over 4 samples now counts. `TestStalledPathHidesNoLoss`, `TestReturnAfterTheBoundaryHidesNoOutage`, `TestReturnAfterTheBoundaryHidesNoPause`, `TestGapAmendsADomainThatHasSentOnlyTemplates`, `TestFirstDatagramAfterARestartOfTheEdgeConfirmsOrAmends`, `TestFirstAnnouncementAfterARestartIsComparedWithTheLastBefore` and `TestGapOfAQuietAgentAmendsTheEpochsSinceItsPreviousDatagram` have the cases.

## Cost

An edge with a quiet exporter writes its state file in each epoch in which that has sent a datagram. sFlow edges now change the catalog when they amend, at most every 30 s. A reboot of an sFlow agent degrades its epoch.

The exception for a short silence was [removed later](r5-inputs-15-D3-reach-of-late-evidence.md).
