# Abridged lists of missing edges

## Problem

At 100,000 edges, [the loss of a machine under 500 dashboards](where-the-time-goes.md#at-the-limits-on-six-machines) overloaded the cluster until the dashboards stopped. Every answer named every missing edge: each shard encoded its list in every round, and the asking coordinator decoded, joined and encoded them again.

`bench/peak` reproduces that on one machine, with 200 edges that report and 100,000 that do not.

## Options

| Option | Verdict |
| --- | --- |
| Refuse a long list, with a hint at `omit=missing` | Dashboards would fail at the moment at which they are needed. |
| Share one encoded list among the answers | Each would still send 4 MB, which is 1 GB/s for 250 queries a second. |
| One gap for a whole shard or region | It covers an absent shard, but not one that is late and lacks a random part of its edges, which is how the overload spread. |
| A paged list | It needs a stable revision between pages. `expand=missing` in the queue of large queries, and `region=`, give the same names. |
| **Name ten edges of each reason, and count the rest** | Chosen. `covered_ids` still names the covered edges exactly. |

A scope of up to 5,000 edges is never abridged, so programs for the first target's 4,000 see no change. Degraded edges follow the same rule, since a flood can degrade all of them. Each reason keeps some names, so code that looks for a reason works on either form. A shard abridges once for each revision. Alerts need the names, and still get whole lists.

A range is abridged only after the shards' lists are joined, because an edge that has moved has a gap in two of them.
