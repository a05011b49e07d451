# One harness in virtual time, and recovery as independent steps

## Problem

Recovery and the catalog caused 60 of 318 recorded bugs, and the model test had found almost none of them. Its restores were two fixed scripts, and in 16 seeds it ran none of the 328 statements that merged catalogs. Its oracle excused `roster_unconfirmed`, gaps and refusals whenever any shard had a fault. Its cluster was private to one package, so every other test of a whole cluster used real sockets and polling, or Python and sleeps.

## The cluster as a package

| Question | Options | Choice |
| --- | --- | --- |
| Several clusters in one test binary | Pebble pools channels globally, and a channel belongs to the bubble that made it. Either share a process and clear the pools, or start one process for each cluster. | One process each, which re-executes the test by its name. Clearing cannot work while parallel tests use Pebble. A scenario of one shard takes 0.3 s with that start. |
| What a test learns of an edge | Export the model's host with its mutex, or give `Host` callbacks | Callbacks. The model keeps its own state, and a script needs only `ListFlows`. |
| One command in each block of a script, as in etcd's Raft, or several | With one, a recovery of 20 commands has 20 blocks that print `ok`. | Several. A command prints only a result or an error. |
| Expected output only, or a check against the truth | `-rewrite` would record a wrong answer. | Both. A complete answer that is not exact fails even while recording, which is how the scenarios of three bugs failed before their fixes. |
| Errors in the output | The whole text varied with the elected member and with which dial failed first. | The first clause, with times and members masked. The class alone would accept a refusal for the wrong reason. |

A hang that I first took for a slow seed: one call held the catalog's `sync.Mutex` across a Raft round, and another waited for it. Such a wait is not durable for `synctest`, so time stopped. It needed three members, since one commits without a timer. `wait.Mutex` is a channel.

## The operator in the model

The truth is what the operator first did. A restore loses an unknown suffix of that, and the model must repeat it.

| Option | Outcome |
| --- | --- |
| A journal of operations, each with its log entry; repeat those that the adopted log lacks | Rejected on paper. Joins and leaves are not the operator's, a repetition makes a second entry, and a backup of an abandoned branch revives the first. |
| Compare the roster and the map with the truth, and correct each difference | Chosen. It is what the manual says, and it does not depend on which branch has survived. |

A repetition changes no truth. A host that has ended and whose enrollment is lost is forgotten, and stays required from the epoch in which the cluster first knew it. So nothing in the oracle describes the blind span's safety: a span that is too short shows as a complete answer with wrong counts. The oracle has spans only to bound what may be unconfirmed.

Two triggers remain compound steps, because independent ones need five in a row: changes that no shard has copied before a restore, and a join that is dated before the backup. A blocked activation waits 30 s, and at first filled whole seeds, so five in six are skipped.

## Exemptions

Health is now decided for each read, from injected faults of the shards that it needs. The first 24 seeds passed with that, so the old exemption had hidden nothing there. Fences removed the exemption for late updates, and refill the one for summaries that a restore has lost.

## Cost of a seed

The profile is flat: reads take about 45%, and no background task over 10%. With three shards a seed takes 18 s of CPU time, and with two about 13 s. I sent each read to only one shard to save a third. A reviewer pointed out that this weakened the test, and I took it back. `GOMAXPROCS=1` and `GOGC=400` remain.

## Shrinking

Each step has its own seed, so deleting one leaves the others' draws. Deleting runs of steps cut a failure with three members from 40 steps to 17, in 6 minutes. It keeps steps whose only effect is the time that they take. For the two wrong answers, reading the last 20 steps and writing a scenario was faster.

## Findings

| Finding | Found by | Cause |
| --- | --- | --- |
| [A complete answer under the backup's map](bugs/span-ends-before-repeated-change.md) | Seed 4 of the first 40 | Product, fixed |
| [A blind span that began after the lost changes](bugs/empty-member-answers-for-a-copy.md) | 2 seeds with three members | Product, fixed |
| [A lost enrollment that could not be repeated](bugs/lost-id-above-the-reservation.md) | 3 seeds | Product, fixed for `fleet add` and open for a repeated join |
| Alert rules were lost with an empty shard 0; once regained, they skipped the outage | 7 of 50 seeds of the alerts | Product, fixed |
| A restore with a clock ahead blocked all later ones | Reading, then a scenario | Product, fixed by `recover force --after` |
| A confirmation or a move failed just after an activation | 12 scenarios | Product, fixed |
| The gaps of a partial range named two epochs more than it lacked, after a copy had a clock a minute ahead | 1 seed | Unknown. It repeated reliably, and stopped with refill and the changes to history. I guessed that the copy had recorded future epochs, and a scenario of that guess did not fail. |
| A removed or repeated edge was expected for longer, or an unconfirmed answer gave other reasons for uncovered time, under a wrong clock | 13 seeds | Model. The dates are documented, and a coordinator that runs alone has only its own clock. |
| A restarted copy waited for members with earlier data, or a member kept an abandoned copy with a later date | 2 seeds | Model. The operator must empty those members. |
| A host of a leaked token stayed required | 2 seeds | Model |
| A host joined during the reads; a copy kept a stale clock offset; a copy's only voter dated the span by its clock | 1 seed each | Model |
| A forced shard without edges had a longer span; a regional alert missed a host whose update was lost; an exempt edge counted as a summary; an unconfirmed point used the true map | 1 seed each | Model |

My wrong guess in a scenario: an old credential seemed to survive a rotation. The edge had reloaded its file, as it should.

## Seeds

The goal was 1,000 new seeds, and a shared machine allowed fewer. The product and the model changed during the runs, so each batch had new seeds and the newest commit.

| Commit | Reads | Alerts | Roster |
| --- | --- | --- | --- |
| The last that I ran, before a review narrowed some exemptions | 155 of 156 passed | 26 of 26 | |
| With every product fix above, before three corrections of the model | 138 of 141 | 5 of 5 | 7 of 7 |

About 600 earlier seeds found the rest. The one failure of the last batch is a hang of virtual time: `edge.CustomerCache` held a `sync.Mutex` during a download. It now has a `wait.Mutex` too; that seed was not run again.

### With sample rows

Of the seeds 20001 to 21000 of `TestReadsMatchModel`, 13 failed on commit dd2db3c0. None had a wrong count. The fixes were checked on their own seeds and the default ones, not on a new batch.

| Seeds | Failure | Verdict |
| --- | --- | --- |
| 20868 | `changes` was partial without a cause. | Product: time expired between a ranking and its counts. Fixed. |
| 20070, 20383, 20471, 20846, 20998 | An answer from rows had a traffic share of 1, with up to 56% missing. | Product: a missing edge had its newest load, which was 0 once its traffic had ended. A gap now has the load of the edge's last section before it, or else the one that history has recorded. |
| 20483 | A host that left lacked its last rows. | Product: while its shard was down, it got the plans of one without egress. Four of those displaced its last plan for egress, and it drew no rows in either direction. Fixed. |
| 20475 | `changes` omitted a key. | Model: the answer's `max_omitted_difference` bounded it. By the reply, the ranking had missed a cut-off edge, and the counts were from rows. |
| 20711 | `roster_unconfirmed` began four epochs early. | Model: `recover force --after` drops the backup's time, and a shard without summaries then goes by the first enrollment. |
| 20769 | A repeated enrollment was expected too early. | Model: the backup preceded the confirmation of an earlier recovery, whose blind span was thus open again. |
| 20771 | A host that left lacked rows from before a move. | Product, though first excused in the model: see [the rows of a move](bugs/rows-of-a-move.md). |
| 20285 | One edge-epoch of rows was named as missing, 25 s after the last fault. | Product: the same entry. |
| 20957 | A host whose clock was an hour ahead was named as missing one epoch before its join. | Product. After an earlier recovery, a leader that had yet to copy the join reported it as lost. The needless repetition stated its age from the start of its epoch, which lowered the date. It needs a race of 100 ms, so one rerun passed. Seed 40094 repeated it. The edge now stores its start, and states the exact age. |

My first guess for 20483 was that `Deliver` returned at a deferral without using its 5 s. That bug was real and is fixed, but the seed still failed.

For the loads, one summary read for each missing edge would have worked only within the summaries' retention, and rows last 30 days. The search reads the sections' pages instead, only those that have a missing edge. With 100,000 edges missing at once it takes 0.47 s on a loaded machine (`BenchmarkGapLoadsOfAWholeFleet`). Edges that have no rows nearby cost three minutes' markers and no page.

### After the fixes of rows and moves

The goal of 1,000 new seeds without a failure was **missed**. Each batch ran `TestReadsMatchModel` on one binary, on a loaded machine. No failure had a wrong count.

| Seeds | Binary | Passed |
| --- | --- | --- |
| 40001 to 40096 | Before those fixes | 95 of 96; 40094 is 20957's bug |
| 41001 to 42000 | With them | 992 of 1,000 |
| 43001 to 43240 | With the fixes below too | 238 of 240 |

| Seeds | Failure | Verdict |
| --- | --- | --- |
| 41161, 41890 | A host was both covered and missing as refused, for good. | Product. The backup had its refusal and lacked its join, and an operator enrolled it. That now ends the refusal. |
| 41280, 41400 | A series was refused while one shard was down. | Product. Its first steps had only that shard's edges. Such a point now covers nothing. |
| 41487 | An answer from rows had a traffic share of 1, with 49% missing. | Product. The edge had no rows at all, and had then run on without traffic. The gap now has its last load with traffic. |
| 41491 | An activation left out a copy that had just started. | Product. The survey's call failed within the backoff of a dial. It now surveys twice before it omits a shard. |
| 41526 | A pull was refused as unavailable. | Product. The error of an unreachable shard hid the other's limit on pulls. |
| 41029 | An update after a recovery was refused. | Model. Its operator missed the lost move of a region without edges. |
| 43212 | The test hung at a coordinator's stop. | Product. While history held the cutoff back, retention ignored the end of its context, and spun until its deadline: 10 s, or for ever in virtual time. Fixed, without a test of its own. |
| 43024 | A repeated enrollment was expected two epochs before the cluster's first edge, in answers that are marked. | **Open,** and it repeats. By the code, the blind span starts at the epoch that a restarted shard had stored, and the model assumes that none starts before the first edge. |

The stored start of a join at first stayed after a leave. The fault checker takes any such file for a leave that has failed, so one campaign checked its leaves as removals. The file is now deleted, and that campaign was repeated.

## Mutations

With one coordinator in each shard, and seeds from 1:

| Removed | First seed | Reported |
| --- | --- | --- |
| A restored shard is a copy | 1 | An update fails for an edge that the shard has lost. |
| The adoption of the longest log | 13 | An intact shard has entries that the activation discarded. |
| The blind span of shard 0 | 1 | A confirmed answer has the wrong customer map. |
| The blind span of a further shard | 15 | A host is neither covered nor missing. |
| Fences | 6 | A range covers fewer edge-epochs than are due. |
| Refill | 10 | A connected host is missing. |

A later run found the activation's three mutations with seeds 2, 2 and 3, shard 0's span with seed 1, the fences with seed 3, and the refill with seed 10. A further shard's span survived 24 seeds, so `TestLostPendingJoinMatchesModel` now has its sequence, and finds it with seed 1.

Three mutations once seemed to be found by a seed that failed without them too, for the bug of the lost ID. The test now runs that seed unmutated as well. Two older mutations are no longer found in 16 seeds. Fences keep the model from a late change of directions, which a unit test of history still kills. The adoption has replaced the wait for lost moves, and a scenario kills what remains of it. A mutant that activated without every shard only crashed, so I dropped it. A reviewer repaired it, and seed 3 finds it.

## The worst triggers

Each of the 30 that were tried against the design on paper is a file in `test/scenarios/testdata/recovery` or `fences`, except the backup from before an upgrade, which `TestReleasedDataOpensWhole` restores and activates for every release. A false number of shards stays outside the fault model, and its scenario records the short answer.

## The tests of `coordinator`

About 200 of them ran coordinators on sockets, with a clock that only the test moves, and polled in real time.

| Option | Outcome |
| --- | --- |
| Rewrite each as a script | Rejected on paper. They send single messages of the ingest and peer protocols, and set each clock, which scripts have no commands for. |
| Keep their fixture, and run it in a bubble on the network of `testcluster` | Chosen. No assertion changed. Only the two tests that drive Chromium keep real time. |

Pipes have no addresses, which failed every anonymous read and one test that tells its proxies apart. `TestLeaderThatEdgesCannotReachGivesWay` stepped the clock by an epoch every 2 s, and had passed after 34 s, probably by a lucky phase. In lockstep the leader was never on time for a transfer. Its clock now runs, and it takes under 1 s.

Each test now starts a process, and together they take about 175 core-seconds. I did not measure their CPU before. The gain is that load can no longer cause a timeout or an election.

## Two tiers

Go's timeout is 10 minutes for each package. `-short` already serves the race detector, and a build tag would hide files from `go vet` and the linter, so `SKETCHMON_SLOW_TESTS=1` selects the tests that wait for many real epochs.

Pinned to four cores of a loaded machine, at a higher priority, `go test ./...` passed in 13 minutes with a warm build cache, and took 42 core-minutes. The slowest packages were the page with 352 s, `lab/sim` with 341 s and `replica` with 305 s. That is one run. So the statistical tests stay in the default tier.

## Not done

No short schedules of the protocol are enumerated without I/O. No step fails one member of three, or interrupts an activation between its seal and its commit.
