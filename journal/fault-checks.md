# Checking the promises under faults

The replica simulation covers Raft and the restart rule, and each package tests itself. Neither shows that an edge's spool, the uplink, ingest, the store, the merge and the API together keep the five promises. `test/faults` was written without editing the product, and only reads what crosses its boundaries.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Partitions | A proxy on each peer link, and a `net.Conn` wrapper in the edges. No privileges, and a block can deliver its bytes late. | Network namespaces and nftables need root. They would exercise TCP's retransmission backoff, which the proxies do not. |
| Power loss | A `vfs.FS` wrapper that holds file data in the process until it is synced, so SIGKILL drops it. | Plain SIGKILL keeps the page cache, and cannot show a missing fsync. A loop device needs root. |
| Full disk | `prlimit(RLIMIT_FSIZE)` on the running process. | A small tmpfs needs root. The error is `EFBIG` and not `ENOSPC`. |
| What edges send | A gRPC codec wrapper and gRPC's binary log, in the edge's process. | A TLS-terminating proxy would hold 12,000 connections, and cannot kill an edge between an acknowledgement and its spool record. |
| Traffic | The production `meter.Meter`, fed as the clock advances. | `workload.Input` fixes the rate and marks partial epochs itself, so it would hide the two rules under test. |
| Consistency check | Each summary is a write-once register, so one pass in order of response time decides it. | A general linearizability search. |
| Removing a mechanism | `go build -overlay` | A switch in the product |

The rejected options were judged by inspection, and not built.

Totals are exact, so one lost or doubled summary among 4,000 changes them. The estimate of port 443 checks the tables as well, which a correct total alone would not.

## Product bugs found

| Bug | How it showed | Fix |
| --- | --- | --- |
| A spool with a damaged file header stopped its edge for good. | A file truncated to 4 bytes; the edge host exited. | The header has a checksum, and a damaged one is rewritten. |
| A damaged `configuration` file silenced its edge. The partly decoded message kept one coordinator address, a follower's, and only a leader sends a new one. An inverted byte that still decoded changed the edge's dimensions. | No epoch was complete in the 90 s after healing: 2 of 4,000 edges stayed `no_summary`. Others were `configuration_mismatch` for ports. | The file has a checksum, and the credential's addresses are dialled too until a leader speaks. |
| Retention deleted acknowledged epochs early. Two coordinators and some edges were all an hour ahead, so a future epoch was accepted, and "the highest epoch that an edge has reported" protected nothing. One bad time server can do that. | 404 for epochs under 15 minutes old, in two campaigns. With every coordinator and a quarter of the edges an hour ahead for 30 s, it failed before the fix and passed after. | The cutoff leaves as many stored epochs as the retention has. Catalog changes still wait for the future epoch, which is documented. |
| A catalog change was dated by the shard's clock. With two clocks an hour ahead, a removed edge stayed expected after they were corrected. | The campaign with seed 2 found no complete epoch in 90 s. | The change is [refused](#dating-a-change-of-the-catalog). |
| A delayed copy of a hedged admin call could undo a later change. | By inspection. No campaign hit it. | The call [carries a version](#delayed-copies-of-a-change). |
| A clock that is behind could backdate a removal, and past answers were then complete without the edge. | In the review of the fix for clocks that are ahead. No campaign can show it. | [The later of two readings](#a-backdated-removal), and a refusal in both directions. |
| An old clock reading could backdate a removal in the same way. | In the review of that fix. | [Each change reads the clocks anew](#old-clock-readings). |

Only the last two give a short count. The first version of the checker would have missed most cases of the second: it did not ask for a complete epoch after the faults.

## Dating a change of the catalog

| Option | Result |
| --- | --- |
| The median clock | The failed campaign |
| The earliest clock | Rejected by reasoning: answers could be silently short. |
| Refuse if the earliest clock is over a minute behind the median, unless a summary is ahead of the earliest (`8f3ca92`) | The campaign passed, but a review showed that an edge only 20 s ahead defeated the condition. |
| The same, unless a summary is from the last minute of the median's time (`49685be`) | `TestChangeIsRefusedWhileTwoClocksAreAhead` fails with the previous condition. A clock that was behind could still backdate a removal. |
| Wait for a majority's readings and use the later of two. Refuse if any two differ by over a minute, unless the newest summary is within a minute of the chosen time (`c05b5f2`) | `TestChangeIsDatedCorrectlyOrRefused` is the regression test. An old reading could still backdate a removal. |
| The same, with readings taken for the change. Earlier readings count only toward the difference (`3ef3a00`) | Chosen. `TestSuspendedCoordinatorDoesNotBackdateRemoval` passes, and fails 5 of 5 times with the previous code. |

The cost is that any one clock over a minute wrong also blocks changes, revocations included, while the first shard has no summary from the last minute. A temporary test at `49685be` changed the contract through each of three coordinators, with the same result on each:

| Clock errors | Newest summary | The change |
| --- | --- | --- |
| One, +1 h or -1 h | Current | On time |
| One, -1 h | 100 s old | Refused |
| Two, +55 s | Current | 6 epochs late |
| Two, +65 s; or +1 h and +2 h | Current | Refused |
| Two, +1 h | Current, 20 s ahead or 50 minutes ahead | Refused |
| Two, +1 h | 59 minutes 40 s ahead | 360 epochs late |
| Two, -1 h | Current; 100 s old | 1 epoch early; 11 epochs early |

At `1db4143` and at `3ef3a00` both cases of the last row are refused, and the other rows are unchanged.

### A backdated removal

The last row is the case for which the earliest clock was rejected. At `49685be` nothing checked for a median that is behind, and the store's only lower bound is the epoch after its newest summary. It took just one wrong clock, because of two readings the earlier was used, and the restart rule's probe can reach a member whose clock no poll has read.

1. Two edges report epoch 0. All three coordinators stop for 10 epochs.
2. Two start, one with its clock an hour behind. The third starts 2 s later, and stops after 100 to 430 ms.
3. The second edge is removed through the coordinator with the right clock.
4. The clock is corrected, the third coordinator returns, and the first edge backfills epoch 5.

| Clock | Trials | Removals accepted | Epoch 5 afterwards |
| --- | --- | --- | --- |
| An hour behind | 12 | 5 | Complete with 1 expected edge, in all 5 |
| Right | 12 | 6 | Partial with 2 expected edges |

The other removals found no quorum. One trial with two clocks an hour behind and no restart gave the same wrong answer. The harness misses both, since it removes only edges without traffic and omits them from the coverage that it checks.

At `1db4143`, none of 12 trials accepted the removal: 7 were refused for the clocks, 5 found no quorum, and epoch 5 stayed partial in all. The trial with two clocks behind was refused too. At `3ef3a00` the counts were 6 and 6, with the same answers.

### Old clock readings

At `1db4143` a change was dated by the periodic poll's readings. Each advances with the local monotonic clock, however old it is, so a majority of them need not include a right clock. In each trial, two edges report epoch 0 and the second edge is removed 10 epochs later. Then the clocks are corrected, and the first edge backfills epoch 9. The table gives the removal's result, and then the answer for epoch 9.

| Before the removal | Trials | `1db4143` | `3ef3a00` |
| --- | --- | --- | --- |
| The coordinator that makes it has just omitted 100 s from its wall and monotonic clocks, as in a suspended machine. | 6 | Accepted; **complete with 1 expected edge** | Refused; partial |
| The same, 1 s later | 2 | Refused; partial | The same |
| A member stops at -50 s and is corrected. Then another steps to -50 s. | 1 | Accepted; **complete with 1 expected edge** | Accepted; partial |
| The same, with -1 h and -90 s | 1 | Accepted; **complete with 1 expected edge** | Refused; partial |
| The same, with -1 h and -1 h | 1 | Refused; partial | The same |
| A member stops with a right clock. Then another steps to -50 s. | 1 | Accepted; partial | The same |
| The same, with -90 s | 1 | Refused; partial | The same |
| A member stops at -1 h and is corrected. The others are right. | 1 | Refused; partial | The same |

The suspension was simulated by advancing the other two clocks.

The cost is that a stopped member no longer outvotes a clock that is ahead. A temporary test stopped one member with a right clock, and changed the contract through each of the other two, with the same result on each:

| Clock errors of the two | Newest summary | `1db4143` | `3ef3a00` |
| --- | --- | --- | --- |
| None | Current | On time, in 4 and 8 ms | On time, in 508 and 510 ms |
| One, +55 s | Current | On time | **6 epochs late** |
| One, +65 s or +1 h | Current | On time | **Refused** |
| One, -1 h | Current; 100 s old | On time; refused | The same |
| One, -50 s | 100 s old | On time | The same |
| Both, -50 s | 100 s old | 5 epochs early | The same |

With one clock at +50 s, an enrollment was dated 5 epochs late, and those epochs were complete without the new edge. This is within the fault model. It is recorded as a limit and not as a wrong answer, because the reply to an enrollment names the first epoch in which the edge is expected.

Two wrong clocks remain outside the model. With both an hour behind and the third never read, 5 of 8 trials at `3ef3a00` accepted a backdated removal, and epoch 5 was then complete with 1 expected edge. The other 3 found no quorum.

## Delayed copies of a change

A call from another shard is hedged after 3 s, so a slow copy could restore an old contract or a revoked credential. The check of contract reads was written to show that, and never has. `TestDelayedCopyOfChangeDoesNotUndoLaterChange` reproduces it by replaying the message, and `TestSlowConfigureDoesNotUndoLaterOne` does for the alert rules.

| Option | Result |
| --- | --- |
| A call carries the catalog version at which it began, and gets 409 if it would overwrite a later change of the same thing (`1c6fd53`) | Chosen |
| Request IDs in the catalog | Rejected by reasoning: a call that changes nothing would have to be stored too. |
| No hedge | Rejected by reasoning: a paused member would block revocation. |

An HTTP request that its client has abandoned, and that reaches a coordinator only afterwards, can still undo a later change.

## Runs

The flags of each seed are in [the table of campaigns](#campaigns). No run reported a lost, doubled or silently short count, or a rate change inside an epoch.

| Commit | Seed | Faults | Acknowledged as new; as duplicates | Answers: complete; partial | Refused or unanswered | Intervals that held | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `8908786` | 1 | 304 | 218,169; 16,615 | 1,811; 70,743 | 44,463 | 99.2% of 30,740 | Passed |
| `8908786` | 2 | 231 | 13,115; 690 | 2,138; 81,982 | 27,817 | Not reached | **Failed** recovery |
| `8908786` | 3 | 184 | 6,378; 403 | 1,344; 56,060 | 24,117 | 99.4% of 73,512 | Passed |
| `8f3ca92` | 2 | 230 | 11,664; 778 | 1,479; 66,880 | 28,149 | 99.5% of 74,030 | Passed |
| `49685be` | 1 | 302 | 215,708; 16,350 | 1,665; 61,168 | 45,226 | 99.2% of 74,682 | Passed |
| `49685be` | 2 | 232 | 11,239; 864 | 1,393; 65,466 | 31,026 | 99.3% of 74,654 | Passed |
| `49685be` | 3 | 191 | 6,517; 418 | 1,288; 55,909 | 25,240 | 99.3% of 67,430 | Passed |
| `3ef3a00` | 1 | 299 | 215,688; 19,616 | 2,591; 60,524 | 43,447 | 99.2% of 74,580 | Passed |
| `3ef3a00` | 2 | 233 | 11,663; 887 | 1,450; 66,768 | 24,946 | 99.4% of 75,246 | Passed |
| `3ef3a00` | 3 | 183 | 6,700; 330 | 1,400; 55,213 | 24,410 | 99.2% of 73,022 | Passed |

The failed run did not reach its checks of the final answers, history and intervals, and seed 3 was added for those. Two earlier runs at `8f3ca92` were interrupted before any result, as were seeds 1 and 2 at `1db4143`, after 2 minutes. Seeds 1 and 2 at `3ef3a00` shared the machine with other tests, and the load average reached 52. A pass says little about the clock fix: the seed does not fix the timing, the harness does not count refused changes, and `8f3ca92` passed with its hole.

`49685be` includes two changes for speed. With `68ca538`, later rounds of a cross-shard query skip the read barrier and may read an older merged view that has the revision of the shard's earlier reply, `Aggregate.Update` is atomic, and queries are hedged after 25 ms. With `d91a2c6`, the leader defers merge rounds while validation is busy.

All 8 mutations were detected at `8908786`, `49685be` and `3ef3a00`. `ac51409` replaced the source pattern of "no deduplication in the merge", which `68ca538` had removed. It is as strict: both add a repeated summary's packets to the total again, and the fault and the required promise are unchanged. The checker reported 119 violations, the first a total above the truth.

| Failover | Seed | Load average | No fault | Killed | Cut off |
| --- | --- | --- | --- | --- | --- |
| Before these fixes | 1, with all data on the tmpfs | 50 | 0.80, 1.02, 1.47 s | 1.46, 1.76, 2.48 s | 1.80, 1.87, 1.88 s |
| | 2 | 10 | 0.25, 0.40, 0.48 s | 0.76, 0.93, 1.15 s | 0.29, 1.09, 1.18 s |
| | 3 | 12 | 0.24, 0.42, 0.44 s | 0.67, 0.86, 0.93 s | 1.23, 1.27, 1.55 s |
| `49685be` | 2 | 2 | 0.24, 0.37, 0.39 s | 0.21, 0.82, 0.86 s | 0.21, 1.11, 1.15 s |
| | 3 | 4 | 0.29, 0.34, 0.38 s | 0.65, 0.71, 0.71 s | 1.17, 1.18, 1.23 s |

The loads differ, so the differences cannot be attributed to those changes.

### Campaigns

These ran once each, up to two at a time, at commit `3ef3a00`, at which all 8 mutations are detected. Each command is `go test ./test/faults -v -timeout 1h -run Campaign -spools /dev/shm` with the flags of its column.

| | `-campaign 10m -edges 4000 -shards 3 -seed 1` | `-campaign 10m -edges 200 -shards 2 -instrumented -retention 2m -seed 2` | `-campaign 6m -edges 200 -shards 3 -instrumented -retention 2m -seed 3` |
| --- | --- | --- | --- |
| Faults | 299 | 233 | 183 |
| Summaries acknowledged as new; as duplicates | 215,688; 19,616 | 11,663; 887 | 6,700; 330 |
| Epoch and range answers checked: complete; partial | 2,591; 60,524 | 1,450; 66,768 | 1,400; 55,213 |
| Requests refused or unanswered | 43,447 | 24,946 | 24,410 |
| Acknowledged summaries lost | 0 | 0 | 0 |
| Summaries counted twice | 0 | 0 | 0 |
| Silently short answers | 0 | 0 | 0 |
| Rate changes inside an epoch | 0 | 0 | 0 |
| Epoch intervals that held the true count | 99.2% of 74,580 | 99.4% of 75,246 | 99.2% of 73,022 |
| Range intervals that held it | 499 of 500 | 497 of 500 | 494 of 500 |
| Recovery | Passed | Passed | Passed |

Most answers are partial because some fault is nearly always in progress. Whether a change of the catalog meets wrong clocks depends on timing, so a pass says little about [its date](../docs/guarantees.md).

## Where the checker was wrong

| False report | Cause | Replacement |
| --- | --- | --- |
| "A reason that the edge did not send", 73 times at 4,000 edges | gRPC's binary log runs after the send, so a kill could leave a stored summary unrecorded. | The codec records before the send. The two allowances for unrecorded sends went, so the check is stricter. |
| A stored summary lost, 21,461 times in one run | It took `configuration_mismatch` as proof of a stored summary. A shard that was down during a change of the customer map gives that reason for all its edges. | With several shards, that reason proves nothing if the whole region has it. Acknowledgements and covering answers still do. |
| A range with the wrong start | With two clocks an hour ahead, a recent range is past the retention and is widened to minutes. The answer named the range that it counted. | Widening to exactly the minute is allowed after that fault has begun, or for a start past the retention. |
| A sealed summary never delivered, once | After a clock step during a 10 s stall, the edge discards the skipped epoch without sealing it. | Such an epoch is not taken as sealed. |
| History 0.08% above the truth | After 30 minutes the range was widened to a minute, and included the epoch before the run's first. | The truth is summed over the range that the answer names. |
| `clock_step` without a step | The harness's clock waited for a mutex after it read the time. | It reads the time last. |

A review of these replacements found the second, third and fourth wider than their causes, and they were narrowed to the forms above. One gap remains: `configuration_mismatch` in a customer dimension is accepted without proof that the edge lacked the map. Only the complete epoch at the end bounds it.

The checker also missed one defect. Without fsync, killing the shard lost the roster too, every query got 404, and the checker reported only a failed recovery. A 404 for a retained epoch now breaks durability, and the mutation first forces an election, whose sync saves the roster.

## Wrong guesses

- Retention was expected to lose a summary that arrives as its epoch expires, before history records it. Partitions of about the retention found no such loss.

## Replacement on a busy machine

The first run held 25 minutes of state, and ran under `nice` at a load average near 100. The snapshots alone took 87 s and 128 s, so both replacements exceeded the harness's 90 s timeout, and starved edge processes lost 2,204 edge-epochs. The timeout stayed. The second run, on an idle machine, held only 15 minutes for lack of time, and took 9 s and 10 s. The two differ in both respects, so a full retention on an idle machine is unmeasured.

## Cost

Checking 8 minutes of 4,000 edges took 157 CPU seconds with a map of histories and a map of digests in each. With slices, and a less loaded machine, the same campaign took 27 s.

## Rosters, recoveries, ranges and the upgrade

The harness had a fixed roster, and checked little more than the total of a range. It now records each change of a region or of the customer map, with the time by which every shard had it. An answer that began earlier may use either value, and a later one must use the new one. An edge reports which map it used, by its number of prefixes, so the proof of `configuration_mismatch` does not depend on the product's digests. A restore or a forced recovery may lose only what was stored between the backup, or the follower's isolation, and the restart.

| Product bug | How it showed | Fix |
| --- | --- | --- |
| In a range, the edges of an unreachable shard had no `epoch_count`. | The gaps added up to 28 edge-epochs, and the answer lacked 40. | They have it. |
| After a shard copied a move late, a range named the edge as missing and still counted it, until history recorded those epochs again. | 8 reports of "counted once" within 0.5 s of the heal, such as 10,117,640 packets for 10,090,889. | The fleet's records stay valid. The two regions' records are left out. |

A range still names a late summary as `no_summary` until the leader records its epoch again. Reading every revised epoch from its summaries would merge up to 180 epochs in one query after an outage, so that was not built. The harness therefore checks the durability of ranges only once no edge reports.

| Wrong guess | What was so |
| --- | --- |
| An edge that is upgraded before its coordinators loses the refused summaries. | The released parser stops at the version, so its refusal names epoch 0, and the edge keeps the summary. After 12 refusals, no edge-epoch lacked a summary. |
| A range gives the same reasons as its epochs. | It gives one reason for each edge. The check compares the number of epochs, and requires the reason to be one of theirs. |
| Every member can confirm that it has a change. | The follower that the fault itself cuts off cannot, which failed the first whole run of `-recoveries`. One member speaks for its shard, which also ends the allowance for the old value sooner. |

These ran once each on a shared 32-core machine, at a load average of 75 to 150.

| Run | Faults | Acknowledged as new | Epoch intervals that held | Series points | Result |
| --- | --- | --- | --- | --- | --- |
| `-campaign 3m -shards 2 -edges 60` | 74 | Not noted | 99.6% of 32,394 | 1,703 | Passed |
| `-campaign 4m -shards 2 -edges 60 -instrumented -retention 2m -seed 2` | 105 | 1,263 | 99.4% of 48,270 | 2,796 | Passed |
| `-recoveries -shards 2 -edges 40` | 14 | 656 | 99.7% of 32,548 | 2,531 | Passed |

The default tests took 119 s, and 168 s on 2 cores. All 12 mutations were detected. The machine's disk filled during one mutation and an earlier run of `-recoveries`, so both were repeated on a tmpfs.

`TestShardThatCopiesChangesLateGivesNoShortAnswer`, `TestRangeEndsInUnrecordedEpoch` and `TestHistoryOutlivesSummariesAcrossShardsAndFailover` had each failed on a busy machine. None failed in at least 116 runs, with six copies on three cores. The first had met the delay of ranges above. The cause of the other two is unknown.

## Pulls, egress, joins and key lists

These checks were written without reference to the features' own tests, from the promises of the requirements and the documents. [fault-tests.md](../docs/internals/fault-tests.md) lists the checks.

| Promise | Source | Check |
| --- | --- | --- |
| The five promises hold for each direction, and for a pulled or refined answer. | The requirements, guarantees.md | The whole checker runs once for each direction, on every answer. |
| A direction that was not counted never reads as 0. | direction.md | One edge counts ingress only. Released edges do too. |
| A reply is counted once, and only for the committed summary. Any other edge is named. | pulls.md | Exact totals, the inputs' own count of samples, and a cause for `pull_mismatch` and `pull_unsupported` |
| A pulled count replaces a pushed one, and an edge without a reply keeps its pushed count. | pulls.md, key-lists.md | The estimate lies between the sums of each edge's lower and higher count. Such an answer has no reason of a pull. |
| Pulls change no stored data. | pulls.md | The final pushed answers equal what was sent. |
| A lost or stale key list costs only bytes. | key-lists.md | Intervals, while updates are dropped or delayed |
| A declared start and a leave keep answers exact. A host that waits for the first shard makes them partial. A leave is stored without the first shard. | autoscaling.md | Totals over each host's traffic window, and a join and a leave across a partition |

Not checked under faults: a token's count and expiry, an edge that the roster exempts from a direction, the limits on pulls, the reach of 15 minutes, AS and country, and whether `samples_not_retained`, `pull_timeout` or `pull_unreachable` had a cause. For those three, only the complete pull after the last fault bounds them.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Egress traffic | The edge's ingress of 7 epochs later | The `clients` scenario has egress, but no recurring crowd. Another seed gives other peak rates. |
| An exact value for a pull | Each input counts its own samples of port 443 that have at most 700 bytes. | The sum of the replies would not show an edge that miscounts. |
| A repeated reply | The codec repeats the request. | A replay on another stream would be an edge that lies. |
| The default test | Pulls, egress and joins in one cluster, and pulls and egress in the upgrade | In all of six clusters, two cores could not generate the hot edge's packets, and no epoch was complete. A sixth cluster alone took 241 s there, and had no complete answer with a joined edge. |

| Product bug | How it showed | Fix |
| --- | --- | --- |
| Each point of a pulled series had the total of the whole series. | Every cluster, such as 16.0 GB for a point without a covered edge | The total is that of the committed summaries of the point's epochs. |
| An egress range reported an epoch in which a shard had no summary as `direction_not_counted`. | The range's reason was none of its epochs'. | Such an epoch has egress tables. If all of a shard's summaries lack egress, its other edges still get that reason. |
| A range named a late edge as missing and counted it. | 3,063,596 packets for 2,313,597, 3 s after an enrollment was repeated. By the code, an epoch of over 1 MB is recorded in several commands with its marker last, so new tables meet the old marker. | Each period is corrected by itself, and an epoch's tables decide whether an edge is counted. |
| A range took the larger of an edge's late and other missing epochs, and named an edge whose leave had arrived late. | Found while reading that code, and reproduced in unit tests | The same |
| Two clocks that were an hour ahead recorded an hour of empty epochs, so a later join did not count as late. | One partial range omitted the new edge, 45 s after the clocks were right again. | An epoch without summaries follows the current roster. |
| Recording an epoch again left the tables that it no longer has. | After the second fix above, a range on two cores named 24 of 16 edge-epochs as missing. The same held for a region whose last edge moved late. | They are deleted, and so are the tables of its roll-ups. |

`TestLateEnrollmentIsMissingUntilItsEpochIsRecordedAgain` had declared edges late that its tables counted, and so required the third bug. It now records the epochs without the edge, and expects the same numbers.

**Outside the fault model, and not fixed.** With two clocks of the first shard an hour ahead at a token's creation and at the join, the host was expected one epoch after its traffic began, and answers for that epoch omitted it. The first campaign reported this about 1,190 times. A coordinator cannot tell whether the host's clock or its own is wrong. The harness now keeps that fault apart from the creation of a token and its join.

| Wrong guess | What was so |
| --- | --- |
| A reply that is 1.7 s late meets the next pull. | It always fell between two pulls, and its mutation went undetected. The delay is now random, up to 3 s. |
| One replacement makes a leave hide its last epoch. | The store also raises the end above every stored summary. The mutation removes both. |
| Random answers have independent errors. | A refined top was asked for dozens of times. Each epoch, dimension and filter is now checked once. |

### Review of corrected tests

| Change | Finding |
| --- | --- |
| `compareHistory` compares gaps by edge. | As strict as the API allows, which gives one reason for each edge. By customer it is stricter than before. It found the second bug above. |
| `waitForCopies` asks one member of a shard. | Stricter: the old value is allowed for less time. The final answers are still read from every member. |
| The idle sFlow exporter sends one datagram after the boundary. | The same assertions. The case that it now avoids is "outage across the end" in `TestStoppedExporterMakesEpochsPartial`. |
| `TestAdminCommands` expects `--confirm` and `directions`. | Stricter: it also requires the refusal. |
| `TestAlertOutlastsFailoverAndPartialData` expects the alert to clear. | Right for the new rule, but no test of real processes showed an alert that stays firing on partial data. `TestAlertOutlastsFailoverAndItsMissingCarrier` now does. |
| The test of the egress plan reads it from a new stream. | Weaker: an open stream no longer had to get it. It now requires both. |
| The test of egress drops queries egress. | Stricter: it also requires `direction_not_counted` for ingress. |

### Runs on the final code

Each ran once, several at a time on a shared 32-core machine at a load average of 10 to 160. The figures sum both directions, and leaves and most other changes of the catalog are not counted as faults. `91be100` differs from `70d1e34` in the product only by how an edge thins an open epoch's samples.

| Commit | Run | Faults | Leaves | Answers checked | Pulled or refined among them | Pushed intervals that held | Pulled intervals that held | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `703f5be` | `-campaign 2m30s -edges 1000 -shards 3 -instrumented -key-lists coarse -seed 4` | 97 | Not noted | 26,784 | 1,183 | 99.6% of 109,064 | 99.1% of 915 | Passed |
| `70d1e34` | The default tests, with the upgrade | 56 | 2 | 34,399 | 1,133 | 99.4% of 196,207 | 99.4% of 969 | Passed in 138 s |
| `70d1e34` | `-recoveries -edges 40 -shards 2 -seed 2` | 11 | 0 | 16,394 | 1,308 | 99.3% of 53,825 | 99.4% of 692 | Passed |
| `70d1e34` | `-campaign 6m -edges 200 -shards 3 -instrumented -retention 2m -key-lists coarse -seed 5` | 219 | 6 | 52,355 | 2,657 | 99.4% of 136,928 | 99.7% of 2,950 | Passed |
| `70d1e34` | `-campaign 6m -edges 400 -shards 2 -key-lists precise -seed 6` | 177 | 6 | 46,140 | 3,116 | Not reached | Not reached | **Failed** recovery |
| `91be100` | The same with `-campaign 2m` | 65 | 2 | 13,268 | 476 | 99.2% of 91,616 | 99.8% of 1,453 | Passed |
| `91be100` | `-campaign 3m -edges 100 -shards 2 -key-lists coarse -seed 7` | 95 | 3 | 22,398 | 1,254 | 99.3% of 97,403 | 99.4% of 3,710 | Passed |

In the failed run, the machine's disk filled while the mutations ran beside it. The harness could not write its logs, so four edge hosts died of SIGPIPE, and nothing restarted two of them. Its record broke no other promise. The repetition is shorter for lack of time, so it is a weaker check.

At `70d1e34`, 21 of 23 mutations were detected. The full disk ended one edge host of "a refined result in another key's row", which was detected at `91be100`. "No mark on an edge that lost its samples" killed its edges at their first boundary, which need not leave a summary without samples. It now kills them after spooling, and was detected at `91be100`.

On two cores the default tests took 193 s, before the last fix. That run found the sixth bug above and otherwise passed, and was not repeated there. No campaign ran at 4,000 edges with these checks.

## Shared machines, moves and late summaries

The five promises of docs/guarantees.md were checked again after the rewrite of coverage, by a model that wrote none of the code. The faults were those of docs/internals/fault-tests.md, with whole machines, returning leaders and moves of regions. Two were added for the last four runs: a move to a shard that is cut off, and a restore or forced recovery that erases two moves. The fleets were small, and the machine was loaded.

| Run | Faults | Answers | Intervals | Held | Violations |
| --- | --- | --- | --- | --- | --- |
| `-campaign 3m -edges 16 -retention 2m -seed 1` | 69 | 17,379 | 43,646 | 43,333 | 0 |
| `-campaign 4m -edges 60 -shards 2 -retention 2m -seed 101` | 123 | 27,157 | 113,310 | 112,586 | 75 |
| `-campaign 4m -edges 60 -shards-per-group 3 -seed 102` | 92 | 47,270 | 80,963 | 80,488 | 0 |
| `-campaign 4m -edges 40 -shards 2 -instrumented -seed 103` | 124 | 22,648 | 36,658 | 36,567 | 0 |
| `-recoveries -edges 24 -shards 2 -seed 104` | 12 | 33,698 | 33,190 | 32,986 | 0 |
| `-campaign 4m -edges 40 -shards-per-group 2 -seed 105` | 89 | 34,907 | 93,995 | 93,558 | 0 |
| `-campaign 4m -edges 40 -shards 2 -seed 106` | 120 | 28,149 | 82,404 | 82,083 | 0 |
| `-campaign 3m -edges 200 -shards-per-group 3 -seed 108` | 68 | 40,528 | 118,060 | 117,844 | 0 |

`TestRollingUpgrade` passed with seed 107, and `TestLateSummariesOfReleasedEdges` with seed 1. The model test ran about 63 new seeds from 1000 and 2000 onward, and 7 failed. In each of those seeds, the first wrong reply was marked partial. After the fixes, 48 of the seeds 3000 to 3048 passed.

| Finding | Cause | Result |
| --- | --- | --- |
| Seeds 1024, 1048, 2014, 2021: a range across a move did not name its unreachable shard. | The sum of an edge's gaps on two shards kept the first reason. | Fixed. |
| Seed 1051: the gaps named 24 of 18 edge-epochs. | A removal that a shard copied late did not amend the epochs that history had recorded. | Fixed from feature version 2. On older markers the amendment could shrink a true gap. |
| Seed 2005 | The model found an edge's shard from its last region only. | The model uses all its regions. |
| Seeds 1029 and 3044: a partial pull lacked epochs that were due. | Neither recurred. A gap keeps its first reason, so `no_summary` probably hid `pull_limited`. A pull also gives `no_summary` for an epoch that another shard has just deleted. | Open. |
| Seed 101: 61 gaps with `not_retained` | The checker did not know this reason. | It accepts it only after the retention. |
| Seed 101: 14 reports of two different acknowledged summaries | A second process with the same credential resent after the retention, and got `DUPLICATE` without a comparison. Only the first is counted. | Open, and the checker still reports it. It needs a checksum for each summary; see [late summaries](late-summaries.md). |
| `TestUpgrade`: a retry had other bytes. | The harness had changed its digest to xxHash, and the hosts of releases record SHA-256. The bytes were equal. | It records both. |
| One of the two upgrade tests reached no coordinator. | They run at once, and had the same ports. | Each has its own. |
| `TestQueryIsRefusedWithoutQuorum` failed once. | From the code, not reproduced: the barrier's timeout equalled the replica's, so the error depended on whether the leader had stepped down within 2 s. | The barrier waits 2.5 s. |
| `TestBackRestoresTheScrollPosition` failed once. | Unknown. It passed 25 times beside four clusters. | Open. |

The 13 reports of an edge outside its scope with seed 1 did not recur in one run, now that the first shard commits a leave before its reply. That fix was not reverted to confirm the cause.

`TestMutations` found 22 of 23 mutations with seed 1. It missed "a join from the next epoch", and found it with seeds 1 and 2 under less load. The miss is unexplained.

`mayBeUnconfirmed` still refuses `roster_unconfirmed` from the first shard when an unreachable shard without edges in the scope has a join token. No run reached that false alarm, so the check was not loosened.

### Review of changed tests

The model's allowances for unreachable shards, limited pulls and expired epochs apply only to partial answers or to what is due. One exempts a complete answer: a scope of one edge does not require a host that has no ID yet. The sleep after `--as-of` hid a stale answer on another shard; the call now waits for every shard, and the sleep is deleted. `restoreAcrossMove` still waits for leaves before its backup, so no test restores across a pending leave.

A stored digest counts as an acknowledgement only for the same bytes from the same spool, and then obliges durability. The capture test of egress drops compares the excess and the lower bounds with the device's counter, which is stricter than the reason that it required before. The election bounds of 2.4 and 4 s belong to tests that are newer than the last release, whose bound of 1.2 s remains.

## The check before the third release

A model that wrote none of the code repeated the check with new seeds. It then wrote the fixes and the changes of tests below, so it was not independent of those. Each run had cores of its own.

### Hot edges that stay paused

`-campaign 4m -edges 600 -shards-per-group 3 -seed 206` had failed its recovery check twice on 7 cores. It ran three more times with timers in the input, on the code of `5ae1574` and, for 5 cores, with the first two fixes in the coordinators. The figures are means after the last fault, from `/proc/PID/task/*/schedstat`.

| Cores | Used by coordinators, edge hosts and clients | Threads that waited for a core | A hot edge's time in its input for one epoch, median and most | Result |
| --- | --- | --- | --- | --- |
| 20 | 3.3, 6.0, 0.8 | 2.7 | 1.7 s, 1.9 s | Passed |
| 7 | 2.6, 3.7, 0.3 | 25.5 | 8.6 s, 13 s | Passed |
| 5 | 2.5, 2.3, 0.2 | 39.0 | 5.5 s, 68 s | **Failed** recovery, with hot edges `paused` or without a summary, and no wrong answer |

The guess was right. The campaign needs about 10 cores. Its input generates packets on the goroutine of the edge's epoch loop, so that loop stalls when the generator falls behind. In a profile of one edge host, the input took 43% and the replies to pulls 43%. The rates did not run away: a starved hot edge still sampled 1 in 5.2 to 6.5. Its two directions then took up to 10.4 million samples in an epoch, 4% over `edge_sample_rate`. The cause of that is unknown.

### Findings of the model tests

| Seed | Report | Cause | Result |
| --- | --- | --- | --- |
| Reads 5080 | A partial range named an edge as missing in 22 of 71 epochs, and counted all 71: 53,546 packets for at most 37,309. | Every amendment after a late table was built kept that table from closing the edge's gaps, and an update counted twice. | Fixed. Only an epoch that the edge has left, or in which it has lost the direction, does so. |
| Reads 5055 | A healthy cluster refused a pulled range. | A summary of the pull's state was deleted before the round read it. The seed passed when it was repeated without the fix. | Fixed, with a unit test. That epoch is `not_retained`. |
| Alerts 5052 | A flood alerted 94 s after the recovery from an outage of 10 minutes. The limit is 73 s. | About 60 epochs were pulled, oldest first, in up to three steps each. | Fixed. Each takes one step, so a backlog now uses two thirds of a large shard's pull rate for one rule. A longer backlog can still exceed the limit. |
| Reads 5057 | `status` had no latest epoch. | The model was wrong. The default epoch had no edge, and the model judged the epoch before. | The model judges the epoch that `status` reads. |
| Reads 5323 | A partial range named an edge as missing in 35 epochs, and lacked 32. | The first fix had kept the exception for epochs that an edge has left. It also applied where only another edge had late summaries. | Fixed. A limit for each period was tried first, and still failed in a five-minute table. The exception is deleted, since the store lets no edge leave an epoch with its summary. `TestCorrectedDatesExcludeNoLateSummary` and `TestLateSummaryAndLeaveEachCloseOneGap` replace the test that had built that state. |
| Reads 5347, 5287 | A region's range named epochs as `not_recorded` that were due. | A change of region that a shard copied after the retention made the reader leave out the hour's table, although it had the minutes. | Fixed. It reads the minutes while they are retained. |
| Reads 5692 | A partial range stated 16 of 20 edge-epochs, and counted 20 of 24. | In the instant of a join, the tables had an edge that the query's catalog lacked. | Fixed. That edge's gaps are also expected. |
| Reads 5533, 5566, 5697 | An enrollment was refused. | The model had not read the outcome of an interrupted move. | It reads it after the recovery. |
| Reads 5593 | A range of one host was refused in the instant of its join. | Probably the host got its ID between the reply and the check. It had been refused until then, and so had another name. | Open. It repeats. |
| Alerts 5947 | Two alerts still fired at the end, after the last flood and the recovery. | One shard had deleted the alerts' epoch and the other had not, which counted as an unreachable shard. | Fixed. Only the edges of the first count as unknown. |
| Reads 5914, 5964, 5970 | A partial range estimated a traffic share of 0.96 or 1, for about 0.83. | In the last two, a restored shard covered only exempt edges, and so took the unknown load for 0. | Those are fixed. Seed 5914 is **open**. |
| Reads 5828 | A partial range by customer named a refused host as missing in 7 of its 6 epochs. It therefore stated 2 covered edge-epochs, where at least 3 were due. | The first shard had lowered the date of the leave. The host's shard copied that after it had recorded the epoch, and did not amend it. | Fixed, also for the date of an enrollment. |
| Reads 7104 | A percentile's covered share was 0.05, where 0.19 was due. | By the numbers, the answer assumes a crashed host's earlier load, as documented, and the model knows that it had none. | The check is unchanged. |
| Both tests with `-members 3`: 5713, 5715, 5717, 5730, 5731; reads 5719 | After a restore and a later power loss, a shard never had a quorum again. Seed 5715 hung. | In 5717 and 5731, two members had started without a data directory or its parents. Only the last entry was synced, so the power loss erased both members. The fault tests drop no directory entries, and the model's default has one member. | Fixed. The entry of each created directory is synced, and one test of each seed then passed. |
| Reads 5079, 5178, 5326, 5345, 5372, 5415, 5490, 5512, 5539, 5570, 5616, 5658 | The estimated traffic share of a partial range was off by 0.10 to 0.48, in either direction. The counts and the gaps were right. | Six of these seeds were read, and each had late summaries or a restore. By the code, a table has one sum of missing load. Late summaries shrink it by their number, whatever their edges' size, and a roll-up forgets which gaps had no known load. | [A load for each gap](range-coverage.md#a-load-for-each-gap) fixed six, and 5539 then passed once. **Open** for 5326, 5490, 5570, 5616 and 5658, and for 5748 with three members, which are off by up to 0.17. In 5570, a percentile also states a covered share of 0.14 where 0.66 is due. `--min-coverage` uses the lower of this share and the exact share of edge-epochs. |
| Reads 1029, 3044 | | | Both pass. Steps were added since they failed, so they no longer repeat those runs. `TestGapOfRangeNamesItsCause` fails without its fix. |

### A leave beside two wrong clocks

The campaign with seed 304 made 498 reports, of which the harness kept only three. In those, an answer expected an edge for one epoch after its leave. Two clocks of its shard had been an hour behind, which is outside the fault model. The edge therefore sent its last epoch as `clock_offset`, and left without a date, so the coordinator dated the leave by its arrival 6 s into the next epoch. The checker now allows that date only if the record has that summary, and the harness logs every violation. The seed then passed, but no leave met wrong clocks, so the new allowance has not run.

### An empty shard with a join token

The campaign with seed 308 reached the false alarm that the last check had predicted. Its fourth shard had a join token, lost all its edges, and was cut off for 31 s. The first shard marked 780 answers as `roster_unconfirmed`, which is right, since a host could have joined there. The checker now allows that only if the record shows the token, the removal of all that shard's edges, and a failure or an unconfirmed roster at one of its coordinators within 5 s. The seed then passed, and used the allowance.

### Earlier fixes

The regression tests of `fb957bc`, `4595d91`, `f3d4207`, `5601526`, `3022aba`, `e7502bc`, `69671b7` and `4a950fb` pass, and each fails with its product change reverted. That of `16ab708` does not compile without its change. `TestLateSummariesOfDuplicateEdges` saw 4 conflicts after the retention, and no violation. Seed 101 passed, but sent no such summary.

### Runs

The figures sum both directions. The runs had 57 leader transfers, and 25 faults that moved regions or aborted a move.

| Commit | Run | Cores | Faults | Answers | Intervals | Held | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `5ae1574` | `-campaign 4m -edges 600 -shards-per-group 3 -seed 206` | 7 | 98 | 49,765 | 136,724 | 136,371 | Passed |
| `5ae1574` | `-campaign 4m -edges 600 -shards-per-group 3 -seed 206` | 20 | 100 | 58,117 | 137,511 | 137,240 | Passed |
| `5ae1574` | `-campaign 4m -edges 60 -shards 2 -retention 2m -seed 101` | 6 | 124 | 31,867 | 170,123 | 169,014 | Passed |
| `5ae1574` | `-campaign 4m -edges 100 -shards-per-group 2 -instrumented -seed 301` | 6 | 91 | 39,128 | 85,534 | 84,947 | Passed |
| Before `9be1df2` | `-campaign 4m -edges 600 -shards-per-group 3 -seed 206` | 5 | 98 | 40,581 | 0 | 0 | **Failed** |
| Before `9be1df2` | `-recoveries -edges 40 -shards 2 -seed 302` | 4 | 13 | 39,385 | 51,408 | 51,139 | Passed |
| Before `9be1df2` | `-run LateSummaries -retention 2m -seed 303` | 3 | 4 | 39,152 | 85,930 | 85,267 | Passed |
| `d086d11` | `-campaign 4m -edges 60 -shards 2 -retention 2m -instrumented -key-lists coarse -seed 304` | 5 | 116 | 34,391 | 180,187 | 178,999 | **Failed** |
| `d086d11` | `-run Upgrade -seed 305` | 7 | 6 | 18,647 | 86,872 | 85,936 | Passed |
| `ac9d70a` | `-campaign 4m -edges 60 -shards 2 -retention 2m -instrumented -key-lists coarse -seed 304` | 5 | 118 | 32,404 | 179,682 | 178,594 | Passed |
| `ac9d70a` | `-campaign 4m -edges 1000 -shards-per-group 3 -instrumented -seed 307` | 19 | 95 | 60,885 | 140,002 | 138,904 | Passed |
| `8764074` | `-campaign 4m -edges 200 -shards 2 -shards-per-group 2 -retention 2m -seed 308` | 9 | 126 | 61,666 | 133,123 | 132,122 | **Failed** |
| `18f32c8` without `54fbefa` | `-campaign 4m -edges 200 -shards 2 -shards-per-group 2 -retention 2m -seed 308` | 9 | 125 | 63,450 | 126,116 | 125,184 | Passed |
| `18f32c8` | `-campaign 4m -edges 150 -shards-per-group 3 -retention 2m -seed 309` | 6 | 91 | 57,975 | 77,421 | 77,263 | Passed |
| `18f32c8` | `-campaign 4m -edges 60 -shards 2 -retention 2m -instrumented -seed 310` | 4 | 129 | 29,452 | 71,709 | 71,274 | Passed |
| `18f32c8` | `-recoveries -edges 40 -shards 2 -seed 311` | 3 | 11 | 35,287 | 53,968 | 53,726 | Passed |
| `18f32c8` | `-run Upgrade -seed 312` | 10 | 6 | 16,798 | 87,151 | 86,197 | Passed |
| `e2e92f2` | `-campaign 4m -edges 150 -shards-per-group 3 -retention 2m -seed 313` | 6 | 98 | 57,031 | 104,445 | 103,822 | Passed |
| `e2e92f2` | `-campaign 4m -edges 60 -shards 2 -retention 2m -instrumented -seed 314` | 4 | 121 | 34,826 | 183,904 | 182,825 | Passed |
| `e2e92f2` | `-recoveries -edges 40 -shards 2 -seed 315` | 3 | 13 | 33,041 | 49,971 | 49,660 | Passed |

At `d086d11`, `TestMutations` found all 23 mutations with seed 306. It was not repeated after the two changes of the checker. The model's mutations were not run, and no campaign had over 1,000 edges.

| Commit | Model seeds | Tests | Members | Runs | Failed |
| --- | --- | --- | --- | --- | --- |
| `5ae1574` | 5001 to 5060 | Both | 1 | 120 | 3 |
| Before `9be1df2` | 5061 to 5200 | Both | 1 | 280 | 3 |
| `d086d11` | 5201 to 5390 | Reads | 1 | 190 | 6 |
| `ac9d70a` | 5401 to 5700 | Reads | 1 | 300 | 12 |
| `8764074` | 5701 to 5733 | Both | 3 | 66 | 11 |
| `18f32c8` without `54fbefa` | 5741 to 5780 | Both | 3 | 80 | 1 |
| `18f32c8` | 5801 to 5900 | Both | 1 | 200 | 1 |
| `e2e92f2` | 5901 to 5990 | Both | 1 | 180 | 4 |

No report was about an answer that was marked complete.

## The check of `c353bc3`

The regression tests of `a322201`, `38f1f3a` and `f4dcdbc` pass, and each fails with its product change reverted. In 20,000 random histories of one edge, without moves between shards, the amendments of a corrected date always gave back the former roster.

`f4dcdbc` was incomplete. An answer that covered only exempt edges counted no packet, but stated their share of the edges as its traffic share. `a9b19e8` states 0, also if the covered edges are idle.

| Run | `c353bc3` | `a9b19e8` |
| --- | --- | --- |
| `-campaign 4m -edges 200 -shards-per-group 3` | Seed 401, 93 faults: passed | Seed 404, 92 faults: passed |
| `-campaign 4m -edges 60 -shards 2 -instrumented -retention 2m` | Seed 402, 117 faults: passed | Seed 405, 128 faults: passed |
| `-recoveries -edges 24 -shards 2` | Seed 403, 11 faults: passed | Seed 406, 12 faults: passed |
| The model's reads | 9001 to 9100: **9021 failed** | 9101 to 9200: **9167 failed** |
| The model's alerts | 9001 to 9100: passed | 9101 to 9200: **9195 hung** |

These stay **open**:

- Reads 9021 had the share above, and still estimates 0.40 for 0.52 after a restore.
- Reads 9167: after a restore, a partial percentile stated a covered share of 0.02, where 0.28 was due. Whether `a9b19e8` contributes was not tested.
- Alerts 9195: virtual time stopped until the timeout of 5 minutes, and 2.4 million goroutines were created. Only one edge's `schemaStore.run`, a new link of it and two ingest listeners were active. Probably two shards each sent the edge to the other, and `SetAddresses` dials a new address without a delay. A real edge would then reconnect continuously until the shards agree. The seed then passed 26 times, so that cause is unconfirmed. Two mocks that redirect to each other did cause such a loop. After four changes, an edge now changes its addresses every 2 s at most.
- By the code, `a322201` derives its amendments when the catalog is replayed, under feature version 2. History that an earlier build of that version recorded after a late correction would be amended twice. Releases `b89c8a0` and `b365764` have version 1. This was not tested.

## After the last fixes

The machine had 32 cores and a load average of 90 to 290.

| Run | Result |
| --- | --- |
| `-campaign 8m -edges 200 -shards 3 -retention 2m -seed 3101` | Passed |
| `-campaign 7m -edges 100 -shards 2 -instrumented -seed 3102` | **Failed** for [a delayed removal and an inferred seal](bugs/campaign-delayed-removal.md). Passed after the fix, but without a delayed removal. |
| Two removals during a partition, in a temporary script | Passed with the fix. Without the forwarding of ends, the checker reported it. |
| `-campaign 7m -edges 120 -seed 3103` | Passed |
| `-campaign 7m -edges 120 -shards 2 -shards-per-group 2 -seed 3104` | Passed |
| `-campaign 7m -edges 100 -shards 2 -key-lists coarse -seed 3105` | Passed |
| `-run LateSummaries -retention 2m`, and `-recoveries -edges 40` with one and two shards | Passed |
| `-mutations` | **Missed two** of 23 |

- "A join from the next epoch" was outdated, and was missed again by itself. A pending join now corrects a late first epoch. The mutation also disables that, and is found. It has no effect if both hosts' traffic starts in the epoch after their start, as it did in the first of these runs.
- "A refined result in another key's row" was found when it ran beside one other cluster, with 79 of 105 intervals. The cause of its miss is unknown, since the run logged no counts. A miss now logs them.
