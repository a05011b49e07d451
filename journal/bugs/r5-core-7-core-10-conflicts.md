# core-7, core-10: a conflict withdrew an acknowledged summary, or escaped the bounds

**Found by** the tester of a summary's path. They were known as D1, D36 and D37.

**Symptom.** A suspended machine resumed beside its replacement, and sent `paused` for the epochs that it had slept through. The replacement's 1,940 acknowledged packets became 0. Behind a relay the first summary stayed, with the bounds 1,940 to 1,940 where two machines had counted 98,940.

**Cause.** `coverage.Classify` left a conflicted edge out unless a bundle made that impossible, and the store kept nothing of a second summary but a bit.

**Fix.** One rule replaces both cases: the first summary stays counted, and the edge is degraded. From feature version 5 the store keeps the totals of each distinct refused summary, and the aggregate adds them to the first one's counted loss. History, ranges after the retention, and sample rows get the same loss. Each refused summary raises the epoch's revision, so a third host is recorded too. A second summary without counts still degrades the edge, since a clone with traffic can send one.

A pull still lacks the edge in that epoch. Either process may hold the connection, and a reply from the wrong one would void the edge's whole range.

**Tests.** `TestSummaryIsCountedOnceAcrossFailover`, `TestViewsIgnoreOrderDuplicatesAndEarlierReads`, `TestConflictAfterTheRetentionMakesRangesPartial`, `TestConflictOutlastsItsSummaries`. The checker of `test/faults` has lost its allowance for bundles. It now fails if a conflict withdraws a summary with counts, or if the loss is below the clone's packets.

**Cost.** 57 bytes for each refused summary, and 50 beside the sample rows. The store parses a conflicting summary. A conflict from before feature version 5 has no totals, so such an answer still has `load_unknown`. A refused summary that is sent again after the retention can be added twice, which only widens an upper bound.
