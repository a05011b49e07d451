# K39: no leader during a connection storm

**Found by** the runs with 18,000 edges on a shard ([scale-runs.md](../scale-runs.md)). A shard kept electing for a minute.

**Reproduction.** Each run started all edges at once against three coordinators on one loaded machine.

| Edges | Coordinators | Network | Result |
| --- | --- | --- | --- |
| 4,000 | Share one core | Loopback | No election |
| 2,000 | One core each | 20 Mbit/s in all, with a queue of 1.5 s | Three terms, and 15 s without a leader |

So it takes delay, and not a lack of CPU. In the simulation, with a constant delay and no loss, a round trip of 1.2 s needed up to 55 s for a leader. With 1.8 s, some seeds had no lasting leader after a minute.

**Cause.** The election timeout grows with the silences of a leader, and a constant delay causes none. A candidate gave up after 0.8 to 1.6 s, before its votes had arrived, and began the next term. A winner stepped down after 2 s, before the first response. And a member yielded to another's campaign only once, for 0.5 s, so the two kept splitting the vote.

**Fix.** A candidate times its oldest unanswered request for votes. Its next candidacy, its yielding, and its first seconds as the leader allow for two such round trips.

| Attempt | Worst time to a lasting leader, at round trips of 1.2, 1.8 and 3 s |
| --- | --- |
| Time the last request | 36 s, none, none. A pre-vote from an earlier term starts the next candidacy before the reply arrives. |
| Time the oldest request, and wait three round trips | 21 s, 40 s, none |
| Also yield again, for as long | 21, 34 and 50 s |
| Two round trips | 17, 27 and 41 s |
| Postpone only while still a candidate | 11, 10 and 31 s |

The first two rows have 30 seeds, and the others 200.

**Test.** `TestElectionEndsOnLinksSlowerThanItsTimeout`. The second run above was repeated once with the fix, and had no election in the storm. It therefore did not use the fix, and the run with 18,000 edges was not repeated.

**Cost.** None while votes take under 0.4 s. After a slower one, a split vote is repeated after up to 16 s.

## No new connection above a round trip of 1 s

**Found by** the work on the replicas, from reading the transport's timeouts. The simulation has no connections, and the earlier runs had opened theirs before the delay began.

**Symptom.** Behind a proxy with a round trip of 1.8 s, a restarted follower was still `probing` after 60 s. A connection that a storm had closed could likewise not reopen during the storm.

**Cause.** gRPC's connect timeout of 3 s was meant to restart the SYN backoff. It also covers TLS and the HTTP/2 preface, which makes three round trips.

**Fix.** The dialer has the 3 s, as an edge's does, and the whole handshake has 9 s. The follower now rejoins after 5.6 s.

**Tests.** `TestConnectionOpensOnSlowLink` and [`restart_on_slow_links.py`](../process-tests.md). Both fail without the fix.

**Cost.** A partition that begins in the middle of a handshake can hold that connection for 9 s instead of 3 s.

Calls between shards keep their 2 s, and so open no connection above a round trip of 0.67 s. Their callers have timeouts of that size, and mark the shard as unreachable.

## What remains

| Part | Expected failure | Why it stays |
| --- | --- | --- |
| A delay that grows by over 2 s at once deposes the leader. | `TestKnownBugSuddenDelayDeposesTheLeader` | Until the delayed heartbeats arrive, the followers see exactly what they see of a stopped leader. Any timeout has a delay that passes it, and a longer one slows every failover from a pause. |
| Round trips above 4 s can prevent an election. | `TestKnownBugRoundTripOfEightSecondsPreventsALastingLeader` | With that limit at 10 or 30 s, 1 of 30 seeds had a lasting leader within a minute, at a round trip of 8 s. Such a leader could confirm no read within its 2 s, and no connection opens above 3 s. |

Both cost time and no data: edges spool, and reads are refused.

The test first used `testing/synctest`. That moved the whole package into the race detector's run on one processor, where its real-time tests timed out. It now runs in real time. Its first such version shortened the handshake to 4.5 s, and so passed with a `handshakeTimeout` of 5 s, as a review found. It has its 8.7 s again. That leaves 0.3 s of the timeout, but the test accepts any of six attempts.
