# A long backlog never coarsened history

The controller of [overload](../history-overload.md) compared the lengths of plans, and a plan lists at most 256 of the older epochs. From about 53 minutes of waiting epochs on, that length is constant. A leader that inherited such a backlog, after an election, a restart or an outage, therefore never saw it grow, and kept the factor 1 while the summaries filled its disk.

The controller now adds the unrecorded units beyond the plan, which it counts once a minute. The distance between the index and the newest epoch would be cheaper, but it also grows while a backlog shrinks slowly, since the newest epochs are recorded first.

The earlier test grew its backlog from 0, and reached the highest factor before the plan's limit. `TestBacklogBeyondThePlanCoarsensOnlyWhileItGrows` starts beyond it.

A failed job also discarded the controller, together with the planner. On a leader with 2% of a core, a record timed out within eight minutes, and each step needs two undisturbed ones. The controller now lasts until the next election.
