# inputs-11: a restart within 10 s lost two epochs if the programs loaded slowly

Found by the review of the inputs. An edge with 64 interfaces stopped 0.2 s before a boundary and started 9.5 s later. One epoch was `no_summary` for good, although the kernel had counted it, and the next was `started_mid_epoch`.

The kernel had the rates of the open epoch and the next, which covers the promised 10 s only if the new process needs no time. Loading took 2 to 3 s, and the edge then sealed only the first epoch.

A stopping edge now schedules a third epoch, and the next process seals every one that has ended. That leaves at least 10 s for loading.

`TestHandoverCoversRestart` and `TestRestartKeepsEveryScheduledEpoch` show it. The former's case "too late" moved from 16 s to 26 s after the stop. A program that stays pinned samples for one more epoch.
