# guards-7, guards-13: a stored watch made other commands fail

The review of the guards found both. The review of the page found the last two rows, as part of page-15.

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| guards-7 | After a watch with `min_packets: 5e-324`, every `contract set` gave a 500. | The planned error overflowed, and JSON has no infinity. | The planner takes a floor between 0 and 1 packet as 1, as the verdict does. | `TestWatchWithATinyFloorHasAFiniteError` |
| guards-13 | `init --contract` stored a watch on a /25. The verdict then gave a 400, and so did every `contract set` that kept the watches. | Only `contract set` parsed keys. | `init` parses prefixes and ports. A stored key that does not parse is `unknown` in the verdict, is left out of the metrics, and does not block another change. | `TestCreateNamesInvalidOption`, `TestWatchThatCannotBeCheckedIsUnknown` |
| page-15 | A watch without traffic was "Unmet ±1,200%". | The verdict divided by an estimate of 0, taken as 1. | Without `min_packets` it is `unknown`. | `TestWatchThatCannotBeCheckedIsUnknown` |
| page-15 | The shared budget was unknown under Egress and met under Ingress. | The check counted only its own direction's edges as reporting. | It counts both. | `TestDirectionWithoutEdgesHasTheSharedBudgetsVerdict` |

The review suggested refusing a `min_packets` below 1. With the limit at use such a value is harmless, and refusing it would block later changes to a cluster that has stored one. The fixes cost nothing.
