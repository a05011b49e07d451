# The epochs after a machine's loss

## Question

With 100,000 edges on three machines, the two epochs after a power loss took [8 to 9 s](where-the-time-goes.md#100-epochs-through-faults-on-three-machines), against a goal of 5. Which work takes the survivors' cores in those seconds, and does deferring it meet the goal? One machine can show the work, but not the time: its cores are shared by 21 coordinators and the load.

## Method

The replay of the [third table](where-the-time-goes.md#third-table), with seed 39401, relays, 1% of the edges missing and 500 clients, on the same three 8-core machines throughout. Losses applied in both directions. A machine was cut off and lost power 4 s into an epoch, unless stated. All 21 coordinators were profiled for the next 26 s, in six windows.

Hosts withheld 1 to 40 of a machine's 80 core-seconds, and that changed within a run. **Each variant is one run, and most add several changes, so no row gives one change's own gain.** From the third row on, the build coarsened history from the first minute, as a 2 TB disk does after half an hour.

## What the profiles showed

I expected the new leaders' scans to be the cause. They are about a tenth of a survivor's CPU. The rest is a feedback: one late epoch makes queries several times as costly, and that keeps the next one late. A start under 500 clients showed the same state without any fault, and stayed in it for 13 and 15 epochs.

| Cause | Evidence | Change |
| --- | --- | --- |
| Readers lock out the merge | After 3 s the default epoch is the incomplete one. Every waiting query then took its table's write lock in turn, and scanned a million keys for its top. 770 to 1,290 goroutines waited for a round of the merge, which took seconds. The epoch was answered only once the queries had moved to the next. | One reader updates and one scans, and the others take their result. |
| Both shards move to one survivor | The longer log wins an election. The winner then waited 20 s for its follower to be stable, so a machine led four shards for 30 s. | It hands over at once while the old leader is absent. |
| A returned member is passed over | The one check in each epoch failed for 100 s, probably on a lag of over 8 entries. The next fault then met a machine with three shards. | The leader tries from 4 to 8 s. |
| Reads are multiplied | A slow read of a leader also went to both followers, which passed it on. A client asked a further coordinator every 0.5 s: about 1,100 requests/s instead of 250. Queries took half of all CPU. | No hedge while the leader replies to other calls. A client waits twice as long as its last reply took. |
| The collector keeps a follower's headroom | At 20%, it took 5 of a new leader's 25 core-seconds in 21 s, against 1 for an old leader. | At least 60% for four epochs after a failover. |
| Other work starts at 3 s | Plans, key lists and rows ran beside a late merge. Only history waited longer. | All wait as history does, for up to 6 s. |
| Two scans of the retained summaries | The edges' loads and the fleet view took 8 core-seconds on two cores, for 18 epochs. The default retention has 180. | They wait for an epoch that was on time, for up to a minute. |

## Runs

Each figure is the freshness of one epoch, in seconds.

| Build | Start under the clients | After a power loss |
| --- | --- | --- |
| 24f1b663, two runs | 11 to over 20 for 13 epochs; 9.6 to 31 for 15 | Not measured |
| A cheaper planner, and shared scans | 6.6, 3.4, 2.4 | With four shards on a machine: 19, 31, 26, and over 11 for seven more |
| Also the handover, the collector, the later deadline and the leader's hedge | 25, 17, 12, 6.6, 3.3, while a host withheld up to half of a machine | 3.5, 2.3, 2.5. Then with four shards on a machine: 20, 17, 16, and eight more of 6 to 25 |
| Also the repeated handover and the client's hedge | 6.9, 4.4, 2.5 | 3.1, 2.6, 2.7. The control shard's machine: 4.3, 2.9, 3.0. At a boundary: 3.9, then five of about 13, while a host withheld up to 30 core-seconds; and 10.0, 4.6, 2.8 |
| Also the deferred scans | | [100 epochs](where-the-time-goes.md#fourth-table) |

The last two builds' clients have the changed hedge, since the checker uses the product's client. A browser does not hedge at all.

## Older epochs

A read of an epoch that had left the cache went to a second member after 0.3 s and to the third after 0.6 s, and each merged it. After 2 s the shard counted as unreachable. The control shard took every epoch for a live one, since it has no summaries. A member in debt also refused the merge, which passed it to the next.

Such a read now starts with the leader, adds a member after 2 s, waits out the debt, and is refused at the client's deadline. The merge itself is unchanged: 0.16 to 0.87 s for 10,000 edges on a loaded machine. It reads every summary, but sums only the queried table. Answering from history's table of that epoch was rejected, because the same query would then have wider bounds after 20 s.

## What is left

- **A machine without spare cores still stays late.** A survivor needs 40 to 50 core-seconds an epoch under these clients, and has about 58 beside the tunnel. The queries' third of the cores is the only load that could be shed.
- **A loss at a boundary** makes the new leader merge two epochs into new memory, and its edges resend meanwhile.
- **The previous epoch is summed again** if it is queried after its memory has gone to the next one, before any whole table was built: 1.5 core-seconds a machine in each late epoch.
- **The control shard's leader** plans for 2 to 4 core-seconds an epoch, beside its machine's other leaders.

## A wrong change

In the run of 100 epochs, the checker got no fresh answer for two epochs after the control shard's machine had returned, although every shard had merged them within 5 s. Did its reads wait at that machine's followers, which reply to polls while they catch up? The first version of the hedge waited for any member that replied.

At 1238d331 only a leader delays the hedge. On three other machines, that machine then lost power and returned twice in 34 epochs, under the 500 clients. No query failed, every total was exact, and no recorded answer lacked a shard. That fits the guess, but one run of the wrong version is no proof of it.

| | First | Second |
| --- | --- | --- |
| While it is down | 4.2, 2.4, 1.7, 5.4, 1.7, 1.7, 1.7, 2.2 | 1.7 to 2.0 |
| While it catches up | 7.9, 3.0, 3.0, 3.7, 1.9, 3.7 | 1.6 to 2.8 |
| The most that a host withheld, core-seconds | 35 | 31 |

Without a fault those machines took 1.5 to 2.2 s, and the busiest 21 to 25 core-seconds with the clients, against 29 to 40 in the run before. The machines differ more than the builds.
