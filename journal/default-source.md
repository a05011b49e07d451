# The default source of a filtered query

## Problem

`top --customer C -d src_asn` read "cannot be told from noise" where `--pull` gave ±8%, and a pair's top row read 104,074 [96,617, 259,226]. Both come from a pushed pair table, which edges round far more coarsely than single fields. A user had to know about `--pull`.

In the test's simulation, one source of 20,000 packets among 3 million reads 22,505 [18,402, 81,441] pushed, and 20,341 [19,549, 21,140] pulled. With 3,000 packets the pushed ranking is empty, and the pull gives 3,273 [2,990, 3,560].

On `demo` with 40 edges, a customer's largest port read 41,893 packets, "cannot be told from noise", with `--pull=false`. It now reads 34,536 ±3.2% by default, and ±2.9% with `--pull`.

## Options

| Option | Why not, or why |
| --- | --- |
| Always pull pairs | Every drill-down would use the 1.5 pulls a second, and fail after an edge's restart, where the pushed table is complete. |
| Pull in the command only | The API and the page would keep the poor answer, and the bounds could not allow for the choice. |
| Pull inside the engine, as key lists do | The first design. The query would hold one of the API's slots for large queries, of which a machine of two cores has one, for as long as the slowest edge takes. |
| **Pull in the handler if the pushed answer is wide** | Chosen. The query leaves its slot first. |

## Rules

- The pull is tried if a key of a count, or a row with a tenth of the largest, is wider than ±10%. The last rows of a ranking are wide from any source, so "any row" would pull nearly everything. Both numbers are judgements, not measured optima.
- It replaces the whole answer, and only if it covers the same edges, gives the same reasons for the others, and is narrower. The first version compared no reasons, and the fault checker found an answer that blamed `pull_limited` although no pull was requested. Mixing rows would pair one source's selection with the other's counts.
- Choosing between two intervals adds their miss rates. The pull therefore has the 99% interval, which is up to 25% wider than under `--pull`. The first version widened the pushed answer, as key lists do. The comparison with the answers of the last release showed the cost: every pair got worse bounds, also where no pull ran.
- These pulls share one caller name, and only the first quarter of the burst. They never put a coordinator "under load", and wait at most 0.5 s to start. A name needs no new field between coordinators: one of 94e35a2e treats it as one more reader.
- Ranges are not compared. Busy edges thin their older samples, and history has no such limit of 15 minutes.

The cost is one pull's latency, up to 3 s with a silent edge, for a wide answer that was immediate.
