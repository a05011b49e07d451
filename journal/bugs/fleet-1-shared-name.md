# fleet-1, record-1, fleet-4, record-8: a new edge started at the end of its name's previous one

**Found by** the review of the control plane and the review with the record of requests, independently. Two further cases came from a unit test of the catalog.

**Symptoms.**
- fleet-1, record-1: a replacement host was refused while the old one had its name. Those epochs were partial until it joined, and then complete and short for good (10,068 for a true 99,819).
- fleet-4, record-8: a name was removed and added while its shard was cut off. The shard refused the new machine's spool as not enrolled, the edge deleted it, and answers were complete and short.
- A join that had ended before the previous edge did was erased, and a lost replacement that was added after a restore started late.

**Cause.** `addEdge` kept two edges of one name out of one epoch by raising the new edge's first epoch. Nothing recorded the epochs that it cut off. On a shard that copies a removal late, the previous edge's end is also later than on the first shard.

**Fix.** From feature version 3 of the catalog, `addEdge` keeps the first epoch, and two edges can share a name in an epoch. Earlier changes replay as before. History matched gaps to edges by name, and now also by coverage.

| Option | Why not |
| --- | --- |
| End the refusal's record at the raised epoch, and commit an `Arrival` with each re-enrollment | It needs no feature version, but takes three special cases. An `Arrival` cannot revive an ended join that the raise has emptied, and the first shard does not know the owner's delayed end. |
| Delay a removal only past the edge's own summaries | It changes the replay, and fails while the old machine still reports. |

As a second defense, a summary with counts from before its edge's first epoch now gets `RETRY` for an hour, or while the roster is unconfirmed. The summary before an ordinary enrollment has no counts, and is still refused at once. A retry until the epoch expires would have had an edge resend its summaries for a day after a deliberate `--since`.

**Tests.** `TestHostWithTakenNameStaysExpectedAfterItsJoin`, `TestEndedJoinOverlapsThePreviousEdgeOfItsName`, `TestDelayedRemovalDoesNotDelayTheNextEdgeOfItsName`, `TestRemovalsThatAShardCopiesLate`, `TestGapBelongsToTheUncoveredEdgeOfItsName`, `TestSummaryBeforeTheFirstEpochWaitsForACorrection`, and two steps of `TestRosterMatchesModel`.

**Cost.** An answer can list a name twice. The old behavior lasts until every coordinator is upgraded. An edge cannot leave while a summary waits for a correction.
