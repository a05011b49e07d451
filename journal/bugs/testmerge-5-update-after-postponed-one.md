# An update that followed a postponed one was not marked

ID: testmerge-5. Found by the review of the merges.

**How it showed.** A restore lost a move and two updates of one edge. The first update had to wait for the confirmation, so the operator repeated both after it. The second one's region was complete and short for the outage.

**Cause.** After the confirmation, only the update with the refused region counted as a repetition.

**Fix.** For a day after the refusal, every update of that edge is undated from the same epoch. The manual says to repeat the other edges' changes before the confirmation.

**Test.** `TestUpdateAfterAPostponedOneIsUndatedForADay`, and `update_after_postponed_one.py` (since deleted).

**Cost.** A new update of that edge within the day also leaves its regions partial since the backup.

**Rejected.** Marking the updates of every edge for that day would make a recovered cluster's answers partial for ordinary changes.
