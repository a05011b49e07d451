# testalloc-3: a host that started just before a boundary delayed the fleet's answer by 3 s

The review of the allocator's fixes found it. After a declared start 0.1 s before a boundary, that epoch became the default after 3.01 s instead of 0.04 s, and was briefly partial.

**Cause.** Since the fix of fleet-9, the host waits for a plan before it seals its first epoch. The planner paused until that epoch had every summary, or its deadline passed.

**Fix.** The planner does not pause while an edge without a final plan has hinted a load of 0.

**Test.** `TestStartingHostGetsItsPlanWhileAnEpochIsMerging`, and [`join_at_boundary_partial.py`](../process-tests.md).

**Cost.** The answer still waits for the planner's next step, at most 0.25 s, and a plan can then run beside the merge.
