# A summary of a future epoch blocks moves

**Found by** a campaign of `test/faults` (60 edges, 2 shards, `-retention 2m -instrumented -seed 73102`). 94e35a2e has the same check.

**Trigger.** Some edges' clocks were an hour ahead when two clocks of shard 0 went an hour ahead too, which the fault model excludes. The shard stored a summary of an epoch 57 minutes in the future.

**Symptom.** A move needs the old shard to have no summary from the move's first epoch on. That shard states only its highest epoch, so it refused every move until then. The refusal is safe, and blames the clocks, which by then agree.

The campaign reported 170 violations of "never silently short". My first guess was that faults on both shards had left no time for the move. The violations followed from the refusal: the checker records a change as made once it has given up repeating it, and so expected an edge in a region that it never entered. It now asks the first shard whether such a change was made.

| Option | |
| --- | --- |
| Confirm with the highest epoch of each moving region | It frees only the other regions. |
| Start the move after the highest epoch | A clock that is years ahead would postpone it for good. |
| Withdraw summaries of epochs that have not begun | Clocks that are behind make right summaries look the same, so it could delete acknowledged data. |
| Leave those epochs of the whole region to the old shard | Every edge of the region gets a future record, which postpones its updates. |
| Leave them to it only for the edges that have such a summary | Chosen. No summary changes its owner, whichever clock is right, and the store has no new command. |

The edge keeps using its new shard in those epochs. Only a move raises the term of plans, so an edge that returned from the old shard could ignore its plans for good.

A move is still refused if the old shard has a summary of the move's first epoch, or of a later one that has begun. Other changes of the catalog still wait for the future epoch.

**Tests.** The scenarios `fences/future-summary-*`, and `TestEachEpochHasTheOwnerOfItsRegion`. A range across those epochs had the same counts with and without the moves.

The campaign then passed twice with the same flags. In neither run did the wrong clocks of edges and coordinators overlap, so only the scenarios exercise the fix.
