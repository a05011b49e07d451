# operator-1, testcore-16: an update after two moves in one epoch

**Found by** the review of the operator's tools, and the review of the core (testcore-16).

**Symptom.** After a region moved there and back within one epoch, an edge that entered it was in no roster for one epoch (440 for a true 520, complete). One that left it was expected twice. New directions applied an epoch late, in which egress read as a complete 0.

**Cause.** The second move, and so the update, is dated two epochs ahead. The correction of dates from a fast clock exempted a move's boundary only on the record of the moved region, and lowered the other side.

**Fix.** A boundary between two records of an edge is exempt if either region moves there. `ListFutureDatedEdges` applies that at once. `redateEdges` applies it from feature version 3, for an edge that is redated for another reason.

That alone left the update late. The call now waits until the last move starts in the next epoch, and is refused if that takes over 30 s. An earlier date would give the edge to another shard without a fence. A refusal in every case would break a script that moves a region there and back for each edge.

**Tests.** `TestUpdateAfterTwoMovesIsNotRedated`, `TestUpdateAppliesFromTheNextEpochAfterSeveralMoves`, and a step of `TestRosterMatchesModel`.

**Cost.** Such an update waits up to 10 s for each further move.
