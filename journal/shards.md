# Shards

## Problem

One shard reaches the limit of 20,000 file descriptors, and about 1.5 s of freshness on 8 cores, at 19,000 edges. The goal is 100,000. A lost shard must make answers partial and name its edges, while the others go on.

These choices were made by reasoning. Their alternatives were not built.

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| What does a shard own? | Whole regions. | With hashed edges, each region's target would couple all planners, and a lost shard would make every region partial. |
| Who knows the roster? | Every shard has a copy of the whole catalog. | If each held only its own edges, nobody could name those of a lost shard. If only the first held them, it would be needed for every query. |
| How do changes spread? | The first shard orders them. Other leaders poll four times a second. | A commit across shards would fail while any is down. |
| What if a copy arrives after its epoch has begun? | That shard delays the change for its own edges, and records that. | Applying it would alter an epoch that has been answered. |
| How is a new shard noticed? | Every query and reply between shards carries the catalog's version, and the older side copies first. | A coordinator that had not heard of the shard would give a short answer that looked complete. |
| What crosses shards for a query? | Rows, in up to three rounds ([query-speed.md](query-speed.md)). | Whole tables are tens of megabytes for each shard and epoch. |
| What crosses shards for a plan? | Figures by region, and one price back. | One planner for 100,000 edges would stop all planning with its shard. |

## Corrections

- Shards first copied only from the first shard. A change that had reached one of them when the first was lost never reached the rest. They now copy from whichever reports the newest version.
- The same rule lets a first shard that was restored from a backup regain later changes. It could still give a version, and edge IDs, to a new change in the moment before it had copied. It now copies before each change. If every other shard is unreachable at that time, the catalogs can still diverge.
- An answer listed every missing edge in every round, through `gob` inside JSON. With 100,000 edges enrolled and 1,000 reporting, one polling client cost its coordinator 5 core-s an epoch. Every early poll of a real epoch looks like that, and so does a lost shard.

The last was fixed in three steps, which were measured together: a binary envelope, protobuf with the names in the last round only, and `omit=missing`. On one shared machine with 24 coordinators and 99,000 edges missing:

| Request | Five runs | Size |
| --- | --- | --- |
| `top` | 55 to 155 ms | 4.2 MB |
| `top` with `omit=missing` | 7 to 38 ms | 16 kB |
| `status`, after the first | 8 to 32 ms | 200 kB |
| `/metrics`, after the first | 69 to 99 ms | 74 kB |

A plan for those 500 regions took 42 ms on average on the first shard's leader. An idle follower used 0.11 cores.
