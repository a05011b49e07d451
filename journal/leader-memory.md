# The peak memory of a shard's members

## Problem

On `steady` at 4,000 edges the three members peaked at 0.65 of the memory of 94e35a2e, against a goal of 0.55. A leader that had settled held 454 MB of live heap and 660 MiB in all, but had peaked at 731 and 933 MiB in two runs.

- **The collector's percentage was set once an epoch.** An idle process has 90% to 200%, and a leader's first epoch triples its live heap. That epoch's allocation then set the next one's headroom, at up to the whole live heap.
- **Growth was a third of all allocation** in the six measured epochs: 480 of 1,270 MB. Running sums grew by a third at a time, and left 120 MB of garbage for 33 MB of entries.
- **History held its largest table three times,** since it sorted whole entries through a spare table, and a roll-up kept its candidates beside its output.
