# A summary of a future epoch blocks moves

**Found by** a campaign of `test/faults` (60 edges, 2 shards, `-retention 2m -instrumented -seed 73102`). It is open, and 94e35a2e has the same check.

**Trigger.** Some edges' clocks were an hour ahead when two clocks of shard 0 went an hour ahead too, which the fault model excludes. The shard stored a summary of an epoch 57 minutes in the future.

**Symptom.** A move needs the old shard to have no summary from the move's first epoch on. That shard states only its highest epoch, so it refused every move until then. The refusal is safe, and blames the clocks, which by then agree.

The campaign reported 170 violations of "never silently short". My first guess was that faults on both shards had left no time for the move. The violations followed from the refusal: the checker records a change as made once it has given up repeating it, and so expected an edge in a region that it never entered. The campaign was not run again.

| Option | |
| --- | --- |
| Confirm with the highest epoch of each moving region | It frees the other regions, and needs a reply by region. |
| Start the move after the highest epoch | A clock that is years ahead would postpone it for good. |
| Withdraw summaries of epochs that have not begun | It frees every region, but is a new replicated command. |

**Test.** The scenario `known-bug-future-summary-blocks-moves`.
