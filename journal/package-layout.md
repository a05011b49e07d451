# Grouping the packages by process

## Problem

About 45 packages stood side by side under `internal/`, and imports crossed the data flow: storage imported queries, and summaries imported the meter. Pulls, egress and the allocator's envelope would all have edited the same files.

## Order of work

| Option | Verdict |
| --- | --- |
| Fix the known wrong answers, restructure, then add features | Not taken. The fixes and the restructuring rewrite the same functions. |
| Move the directories first, in a commit that changes only paths, and then fix and restructure each area together | Chosen. The cost is that no commit holds the restructuring alone, so its effect on size and speed cannot be told from that of the features. |

The aim was 1,000 fewer lines of non-test code. With the features, that code went from 30,409 lines at b89c8a0 to 49,636. About 1,650 of those come from giving unrelated assignments their own lines, which took them from 17.2 to 1.9 per 1,000 lines. One launcher and one auditor took about 200 lines more than the two of each before. Comments went from 0.123 to 0.133 a line, against an aim of 0.38.

## The parts' dependencies

Seven packages held a `*member.Member`, and through it the store, the Raft node, the clock, the polls and the calls to other shards. No signature showed which of those a type used.

| Option | Verdict |
| --- | --- |
| One interface for each package | Not taken. That of `catalogsync` would have 34 methods, and be the same service locator under another name. |
| Split `Member` into a type for each role | Not taken. Calls need the polls, the generations and the store, and polls need the calls, so the types would refer to each other. |
| Each package declares an interface for each role, with only the methods that it calls | Chosen. A type has a field for each role that it uses. `Member` implements most roles, and `test/layout` keeps its name out of the parts. The cost is a `dependencies.go` in each package, and those resemble each other. |

A search for functions that read the store's state twice found five in which that served no purpose: the status, its report, `QueryShard`, a new session, and the download of a customer map. Others read it again after a barrier, a proposal, a call, or a read that retention can overtake. A request can still read it once more in a helper, such as the check of a feature version, which never falls.

The coordinator had 23 parts in one directory. A commit that changes only paths grouped 15 of them under `control`, `storage`, `read`, `ingest` and `alert`, and kept each package's name. One import rule now covers all of `storage`. Merging the packages of a group was not tried, since it would hide the direction of their imports from `test/layout`.

## Speed

`sketchmon bench --epochs 4 --warmup 2 --interval-epochs 1`, which is 4,000 edges of `steady` on one 32-core AMD EPYC virtual machine, in alternating runs. The host made the runs wait for CPU for 9, 1 and 9 s at b89c8a0, and for 4, 63 and 26 s at 19b2996, so the times are not on equal terms.

| Figure | b89c8a0 | 19b2996 |
| --- | --- | --- |
| Freshness, median (s) | 0.73, 0.58, 0.66 | 0.65, 0.72, 0.74 |
| Freshness, worst (s) | 0.89, 0.68, 0.70 | 0.75, 1.21, 0.95 |
| Mean cores of a coordinator | 0.43, 0.28, 0.34 | 0.37, 0.35, 0.32 |
| Largest coordinator (GB) | 2.03, 1.67, 1.76 | 1.66, 1.64, 1.43 |
| Busiest edge (% of a core) | 1.21, 1.19, 1.19 | 1.34, 1.41, 1.42 |
| All edges' sampling (cores) | 0.87, 0.81, 0.79 | 0.87, 0.86, 0.90 |
| Summaries (MB an epoch) | 14.46 | 14.74 |
| Samples (M an epoch) | 30.84 | 30.11 |

The busiest edge takes 11% to 19% more. It now also fills the sample memory, which alone measured 6% to 12%. Summaries are 2% larger for 2% fewer samples, which is the new allocator's trade.
