# A check of the tests that changed after 94e35a2e

The authors of the activation, the fences and the refill also changed the tests that check them. A model that wrote none of that code compared each test with its earlier version. For each change it asked whether the old test was wrong or outdated, and whether the new one is as strict. Eight were weaker or too wide, and are now strict. No stricter check found a bug in the product.

A verdict is from reading the code, unless it names a run. The runs shared a loaded machine.

## `test/faults`

| Change | Verdict |
| --- | --- |
| `recordRegion` waits for a pending removal | Outdated by the fences; as strict. A leave keeps its exact date. A removal's latest date still follows the time by which every shard has it. |
| `waitForDelayedEnd` and `mayLackDelayedEnd` deleted | Stricter: no shard may hide a stored summary behind a removal any more. |
| A map or a move across a partition | Outdated by the fences; stricter, since each must first be refused. |
| `rollBackShard` activates, and confirms with nothing lost | As strict: a blind span would excuse the answers that the old test checked. The test has lost an enrollment, so it demands more than the manual promises for that flag. The default confirmation is checked only by the model, the scenarios and `test/operator`. |
| `checkAcceptances` replaces "accepted as new more than once" | Outdated by the refill; stricter. A second acceptance needs a rollback of the owner in between, and each lost summary must be acknowledged again. |
| `isDurable` exempts what a copy expects after a lost move | The predicate of 94e35a2e again, so as strict. It exempted a refilled summary for good; answers and history must now count it. `TestFaults/recovery` passes with 60 refilled summaries. |
| `HasKeyList` reads `PlainBytes` | Every edge now holds lists, so only that field shows their use. It feeds a counter of coverage, and exempts nothing. |
| The upgrades from b89c8a0 and b365764, and their exemptions, deleted | Outdated: those programs cannot run beside this one. 2b44958 is upgraded with a restart of all coordinators. |
| `expectProtocolMap` deleted from the rolling upgrade | **Weaker:** nothing checked that an unfinished upgrade refuses new settings. `expectNewFeatures` does, for three settings on both shards. The test passes. |
| Mutant "no mark on an unconfirmed roster" | Equivalent. A run found 289 violations. |
| Mutant "no mark on a waiting join" | Equivalent. A run found 3 violations. |
| Mutant "a leave before the last epoch" | **Weaker:** it survived a run, since a fence's confirmation retains the last summary too. It now removes that as well, and a run found 360 violations. `TestMutationsApply` cannot see such a loss. |

## `test/model`

| Change | Verdict |
| --- | --- |
| Wrong clocks excuse `expired` and `not_ended` | The fault is new, but the exemption was **too wide**: an offset of 2 s excused any epoch. It now reaches only as far as the offset. |
| An unconfirmed roster excuses `not_enrolled` | **Weaker:** it assumed that the answer is marked, and now requires that. |
| `findNamedMaps` takes a map's date from the answer | Outdated, since a repeated map applies later. It was **weaker** in that it also took an earlier date, which it now refuses. |
| A blind span of shard 0 covers every region | Outdated by the design, which marks every scope. A further shard's span is still limited to its regions. |
| A forced shard's span starts at its last summary | A new fault; justified, since it has no backup's time. |
| An update may fail without its owner; `declareEgressDuringPartition` deleted | Outdated by the fences; stricter, since `mayBeOutdated` no longer excuses a late region or direction. |
| `mayBeLost` replaced by `needsRefill` | Stricter: lost summaries are due again, unless their edge has ended. |
| Two scripted restores replaced by independent steps | The late join was lost, and is back as `loseLateJoin`. Two of the four default seeds have one shard, so run more seeds after a change between shards. |
| Fewer reads a step with more shards | Was weaker; its author had already reverted it. |
| A copy's member keeps a corrected peer's offset (seed 9096) | Accepted within that offset, for an answer that is marked or counts nothing. The first attempt required the mark, and failed on that seed: a series without a point is not partial, even on a copy. |
| A host that joins during the reads counts in the expected share (seed 9105) | The old check was wrong: it expected a share above 2. |
| Mutant "an activation needs no intact shard" dropped, since it crashed | **Weaker.** It is back without the crash, and seed 3 detects it. |
| Mutant "history ignores a late change of directions" dropped | The fences make it unreachable. In a run, `TestEdgeThatGainsADirectionLateIsNoLongerExempt` detected it. |
| Mutant "a restored shard does not wait to learn the moves" dropped | Its author reports that 16 seeds miss it. In a run, the scenario `restored-shard-acknowledges-nothing-before-the-confirmation` detected it. |

## Other tests

| Change | Verdict |
| --- | --- |
| `TestEveryShardMethodHasHedgeDelay` exempts five calls | Justified: each goes to one address, through `NewActivationClient`. |
| `TestOutdatedMemberRecoversOnADiskForOneState` makes every range differ | Outdated by the transfer of differences. Its limit and assertions are unchanged, and `TestReturningMemberCopiesOnlyWhatItLacksOrHasWrong` has the former case on the same disk. |
| The keepalive test serves `UpdateSnapshot` | As strict: same size, speed and assertions. The fallback `InstallSnapshot` shares its connection and keepalive. |
| The replica's simulation | Stricter: a transfer can fail between its steps, a new invariant finds mixed states, and a new defect proves that. |
| `TestReleasedDataOpensWhole` allows for history's rounding | The allowance is justified. It was **weaker** in that it kept only two estimates. It now compares every key, both bounds and the coverage, within the same allowance; 15 runs pass. |
| `TestWorkerThatNeverCallsDegradesTheEdgeUntilItDoes` expects a loss in the epoch of the first call | Stricter: that epoch lacks packets. |
| A percentile may have a bias of 10% in one case | A new case, for a limit that `docs/reports.md` states. The other cases keep their limits, and the bounds must still hold. |
| `internal/edge/clock_test.go` | Stricter: two known bugs became exact expectations. The two limits keep their assertions, and are in the fault model. |
| `TestChangesChartHasTheFigureOfItsOnlyRow` replaced | The old test was wrong, as it compared two pulls. The new one also checks the upper bound. |
| `TestMayBeLostComparesTheActivationOfTheReceiptsShard` lists shard 0 | Follows the configuration, which now lists every shard. No expectation changed, and one is new. |
| The scenario command `query` compares with the widened range | **Weaker:** it accepted any widening. It now does so only behind the retention, and every scenario passes. |
| Five recovery scenarios expect `covers` instead of `no_summary` | Outdated by the refill; stricter. Each keeps `roster unconfirmed`. |
| `forceLaggingMember` first waits for a complete epoch | Under load it once cut off a follower that had stored nothing since the preceding restore. The recovery then rightly expected a lost edge from the backup's epoch, in answers marked partial, which the checker's start of the loss excluded. The checker's limits are unchanged. |
| A refusal of `source=rows` by release 94e35a2e is no violation | As strict: one message, only for that parameter, and only beside that release. |
| The model accepts `not_ended` from sample rows | **Weaker:** also for a past end, which hid a bug. `TestRangeWithPastEndIsCountedUpToThatOrPartial` covers that case. |
| The model excused pulls after a host had left a region with relays | **Weaker,** and removed. The system was at fault. |
| Four allowances of the fault checker for relayed edges | Wider than needed at first. They now require a bundle that was sent. |
| The restore tests of alerts allow a late alert for a flood since the backup | Follows the design: a flood before the backup still repeats nothing, and a later one must fire. |
| `TestColdStartKeepsToBudget/default` expects no shortfall | Its budget had tripled without a limit, and now has one. |
| `TestHistoryBudgetFollowsSettingsAndDisks` has higher limits for deletion | They are the fix. A new test checks both directions of the limit. |
| The load generator scrapes `process_only`, within 4 s instead of 2 s | **Looser:** it no longer loads the whole `/metrics`. Those scrapes only gather costs. |
| History must count a conflicting member of a bundle, and name it as degraded | Stricter. The checker had left out every conflict, and so failed a campaign whose history was right. |
| A leave during two wrong coordinator clocks may be dated at its arrival | Follows the documented rule, which only adds marked epochs. The checker had allowed it only after a summary with `clock_offset`. |
| The pull through a follower is complete, and no longer a known bug | Stricter: it expects a complete answer from each coordinator in turn. |
| `stats` may import `querybudget` | Keeps the rule's purpose: that package imports only `wait` and the standard library. |
| The load generator sends `expand=missing` above 5,000 edges | As strict: it audits the same whole lists. No run of it checks an abridged list; only unit tests do. |
| Two tests of the responder follow raised constants | As strict. In a run, the byte limit still binds: 4.71 MB of an allowed 4.98 MB. |
| The page's tests open `/?view=top` instead of `/` | As strict: the three checks of an unchanged URL compare it exactly, and the overview has tests of its own. |
| `derived_test.go` calls `Ranker.Rank` | As strict: the same inputs and expectations, and no count is unbounded in either form. |
| `wire_test.go` clears `Row.Dense` in replies of several rows | As strict: the field is new, and a reply of one row checks it. `DroppedOffsets` is never sent. |
| The browser tests open at most four windows | As strict: no timeout or expectation changed. A tab's five minutes begin once it opens. |
| The mutant "intervals of half the width" replaces the text `limitLower` | As strict: the same edit at the same point of `applyTotals`. In a run, the checker found 51 violations. |
| `deliverBacklog` requests credits again after a refusal | As strict, by its source: an edge restates its backlog too, and only an accepted summary resets the timer of a stall. |
| The two known bugs of restored alerts expect `unrecorded` | Stricter: the same steps, and the lost alert must end. The fault checker's receiver refuses GET, so only these tests cover that. |
| The BGP test runs the announcer through `/usr/bin/env` | Follows the manual, from which it reads the command's flags. No limit changed. |
| The week's fixed thresholds get the baselines' clearing margin | Fair: it favors the alternative to which the baselines are compared. |
| The pause of the baselines' test is 800 packets/s, not 1,500 | Follows the documented clearing threshold of 894, but left 1,500 untested. The test now has both, and requires the alerts to go on at 1,500. |
| `sflow/listener_linux_test.go` follows the socket into `input/telemetry` | As strict: only names changed, and `ReceiveUntil` no longer returns an error. |
| The test of softflowd has a background of 3,000 packets/s, and sends a fixed 20,000 frames | As strict in what it asserts, which is unchanged. The exporter really was silent before. It covers no quiet exporter, which `netflow/domains_test.go` and `TestSilence` do. |
| `TestViewCountsWholeBundlesOnly` loses two cases to `TestBundleThatLostAMemberBoundsTheOthersAndIsDegraded` | Outdated by the fix; stricter. A scenario now reaches that state by two restores, and fails without the excess. |
| `bundleCodec` and `impersonate` decompress a batch; each node's file system can stall; `TestSlicesPartitionTheFleet` passes a workload | As strict: no expectation changed. |
| `TestCountsRingOverflow` expects twice the capacity, and `TestWakeupsDrainRingWithinEpoch` sends twice the packets | As strict: the same bytes of samples, and both counts are exact. |
| `TestUpgradeFromLastReleaseLosesNoPacket` replaces `TestMapsHaveLayoutOfLastRelease`, and the check of a batch's size is gone | **Weaker:** nothing pinned the settings, which the migration copies byte by byte, or the size by which it indexes the old batches. `TestMigratedMapsHaveLayoutOfLastRelease` pins both. The replacement also encodes the handover with today's types, so `TestUpgradeIsExactOrMarked` runs the released binary. |
| `TestSnapshotHoldsEveryField` has 2,000 frames, and `TestSmallIdleFleetMeetsTargetsInItsFirstEpoch` also 500 edges | Stricter. |
| `packed_test.go` replaces `shortentry_test.go` | **Weaker** for bias: it allowed a tenth of a deviation in every value. It now also limits their common bias, to about a thousandth. Its higher limit for one variance follows the shorter mantissa. |
| `FuzzDecodeBlock` allows entries of 5 bytes | As strict: that is a key of one byte and the shortest packed counts. |
| The budget's tests expect 20 GB in `RowTargetBytes`, and cover rows above 80 GB | Stricter: the limit for deletion is checked on a wider range. |
| `awaitedCount` of the commit queue follows `entryInterval`; the test of idle connections uses the batched listener | As strict: the same number of entries, and the listener that coordinators use. |
| The test of skipped sections expects the exact covered volume, and the BGP test passes the manual's `--prefixes` through ExaBGP | Stricter. |
| Two lines of a range's table say `first cause` | Follows the new wording; the counts are unchanged. |
| `TestBaselineOfANewRegionOmitsTheTimeBeforeIt` sets its rule after 2 minutes, not 90 s | A new test, whose first version had no whole minute of history. Its author states that it fails without the fix. |
| `SketchmonBackupOld` fires for a shard without `backups` if another has it | Stricter: the manual promises it, the earlier cases remain, and a cluster without any backups must stay silent. The rules pass `promtool test rules`. |
| The model lets `changes` omit a key within `max_omitted_difference` if a period came from rows unasked | Looser, by a bound that the answer states. |
| The model dates a repeated enrollment from an earlier open blind span, and opens one from the start for a forced shard that never had a host | Looser only in allowing more epochs to be marked. The second follows the code's rule, which the manual does not state. |
| The model excuses rows from before a move if their host left while a shard was cut off | **Weaker,** and removed. The system was at fault. A second reader found nothing left of the exemption. |
| The fault checker records a change whose calls all failed only if the first shard has it | As strict. Each new branch follows a violation, which fails the run, and a call that succeeds is recorded as before. `findLatestDate` gives a removal its earlier limit, since the clock step is a whole number of epochs. No run has reached the new branches. |
| The scenario `known-bug-future-summary-blocks-moves` became `fences/future-summary-*`, and `limit-empty-refuses-...` became `empty-shard-that-no-backup-has` | Stricter in what they expect: success, and exact answers. **Weaker** in one trigger: no scenario had an edge whose clock is wrong from its start. `future-summary-of-an-edge-that-stays-ahead` has the earlier steps again, and passes. The second scenario keeps its steps and its refusal, apart from having three members. |
| The script's `crash-leader` stops after one coordinator | As strict for its one scenario, which asserts complete and bundled answers under a new leader. The further crashes were accidental. |
| `TestLeaderThatEdgesCannotReachGivesWay` lets a virtual clock run, where it stepped one epoch every 2 s | Stricter in time: the leader must give way within 6 epochs, not 30. **Weaker** in its workload: the streams sent every 50 ms, and now send once an epoch again. With the transfer disabled, it fails. |
| The test of an amendment's lifetime starts after 397 days, not one | Follows a fix; it checks the same two sides of the limit. Stricter, by a second reader: the test now states the lifetime itself. Another confirmed that it fails with a lifetime of 1, 396 or 398 days. |

## `test/finds`

Its scripts were deleted, ported or rewritten on one harness. [That file](process-tests.md) lists each case, and what became weaker.

A second reader, which wrote none of them, checked that list. Its verdicts are model-labelled, and come from reading: it removed no fix.

| Check | Size | Verdict |
| --- | --- | --- |
| Each old case is in the list, with its variant | All 454, by a script | None is absent or added. |
| Each named test exists, and has no skip or build tag of its own | All, by a script | They do. |
| The stated trigger of a covered case against its first two tests, of which long ones were read only in part | 228 of the 399 first listed: all 218 of the groups `loss` and `answers`, and 10 others drawn with the seed 48 | 225 are covered. `lost_join_never_rejoins --crash` had no test of a restart, and now has. `removal_in_partition` and `as_of_without_effect` named a test without `--as-of`, and now also name the scenario that has it. |
| The kept cases against their scripts | All 42 | As strict or stricter, with the same faults. `many_leaves` runs only with `--slow`, which CI does not pass; CI never ran it. `pinned_restart_gives_rule_error` requires the documented limit. |

The other 171 covered cases, on alerts, outages, rates and limits, were not read. The deletion is **weaker** as that file states: most covering tests check one part, and not the processes together.

| Later change | Verdict |
| --- | --- |
| `restore_repeats_alerts` is listed as gone | **Weaker** than release 0.4, which repeated only the last 30 minutes' alerts and those of late minutes. The manual states the limit, and a test pins it. |
| The case of a corrupt footer damages every blob file, not only the newest | Stricter: the fault always occurs, and the expectations are the same. |
| The tests of softflowd wait until the edge's socket is bound | As strict: no expectation or later fault changed. They no longer have, by chance, an exporter that starts before its edge. |
| The mutant "no boundary rule" follows the new parameter of `observeLoad` | As strict: the same edit at the same point. |
| The model reads the regions' shards again after it repeats an enrollment | Slightly looser: it takes the cluster's placement as given at one more point of a recovery, which it must, since a region without an edge is not listed. Counts are checked as before, and a remaining fence fails. |
| The mutant "a further shard leaves no blind span" moved to `TestLostPendingJoinMatchesModel` | Stricter: the same edit, which 24 random seeds no longer found. The second reader ran it, and it is found. |
| `TestDuckDBReadsAnExport` expects seven epochs of a stopped edge's rows, not six | By the second reader itself. That edge now sends its last rows, and both counts are exact. |

## NetFlow templates, and the reasons of a gap

| Change | Strictness |
| --- | --- |
| Two cases of `TestRealExporterReachesCluster` that lose datagrams and expect `counted_loss` declare `fixed_templates`. A new case has the same loss without it, and expects `template_unconfirmed`. | As strict: the loss, the timing and the check of the bounds are the same. The flows keep a case under the defaults. Sampled packets have none on real processes, and share that code. |
| Two unit tests expect `template_unconfirmed` after a gap and after a restart of the edge, where they expected a complete epoch. | As strict: the counts are unchanged. The test of a restart still ends in a complete epoch, and `TestTemplateIsUnconfirmedFromALossUntilItsRefresh` does after a gap. |
| Four tests of gaps also expect the epochs of each reason, and two lines of a table no longer say `first cause`. | Stricter: the reason and the total are still compared, and the round trip of a reply no longer clears any field. |
| Two `TestKnownBug` tests of NetFlow became tests of amendments | Stricter: the same loss and change of rate, with the amended epochs besides. |

## A leave beside wrong clocks

| Change | Strictness |
| --- | --- |
| For 10 s after every shard has a leave that was dated at its arrival, the fault checker lets answers name that edge | Looser for those 10 s, in which an answer that names it is partial. The catalog had ended the edge by the latest clock, an hour ahead, and corrected that two changes later, as [the manual](../docs/internals/coordinator.md#clocks) states for a removal. The checker allows a removal that whole hour. [The run](final-checks.md) had two answers in between. |
| A second reader's verdict on that change, model-labelled | The product is right: a late end only names an edge without traffic as missing. The manual did not state it for a leave, and now does. **Looser than needed:** the 10 s also applied if the wrong clocks were behind. They now need a coordinator's clock that was ahead. The scenario `leave-beside-a-clock-that-is-ahead` pins both corrections. If the first shard has that clock, the correction waits for it, which the checker does not allow for: such a run can fail although the product is right. |

## A check that became weaker after 069217c1

`checkShares` of the model had asserted the wrong share of tstate-1. Its replacement accepts a range for a partial answer with a late customer map, and that range includes the old value. Two readers who did not write it found it weaker, and it was then tightened: the share must lack at least the traffic that a covered edge has counted for the wrong customer, which excludes the old value. The same check now expects a clone without counts to weigh as much as its edge, where it expected the share 1 with `load_unknown`.

## The model, after 1 in 30 new seeds had failed

| Change | Strictness |
| --- | --- |
| The Alertmanager of the model and of the fault tests answers a GET. It had refused it, so a restored shard could not resolve its lost alerts. | Stricter: a firing that a restore of shard 0 has erased must now resolve too. That found [a bug](bugs/r5-model-5-alert-of-a-later-generation.md). |
| In `TestRealAlertmanagerLosesOnlyTheAlertsOfAnEarlierGeneration`, the successor posts a second time, as a live one does. | The same assertions. A successor that is silent for a minute is no longer protected, which that fix states as its cost. |
| `checkShares` expects one value under a late map, within 0.1 as in 069217c1: the share without the customers who have lost addresses. | Stricter than the range above. A range remains only for an edge that lacks some epochs, may be in a bundle, or is on a shard that may have recorded the epoch before it got the map. Those answers have only a bound of what is omitted. |
| An upper bound of the total has no room for a late map. | Stricter. [The product was wrong](bugs/r5-model-4-total-under-a-late-map.md). |
| `mayBeOutdated` (T25) excuses a lost map only after a restore of shard 0, not of any shard. | Stricter |
| Epochs before a map in its minute are checked as epochs under a late map, if their shard may have got it after the retention and their own tables have expired. | **Looser** for at most five epochs of such a map: changed customers may be left out there. Bounds must still hold, and unchanged customers be exact. The shard summed that minute without knowing of the map, so no fix is possible. 069217c1 let the whole minute be missing. |
| A percentile of a changed customer need not cover the epochs under a late map. | **Looser** than the last commit, which contradicted the manual and failed. As 069217c1 for such a key, and stricter for the total. |
| The sample rows of a backlog are due 35 s after the edge's return, not 25 s. | **Looser** by one epoch. The summaries have 25 s, and [the rows follow](../docs/internals/sample-rows.md#one-minute) with one call in each epoch. Seed 600312 had them after 25.8 s. |
| A host that joins under a coordinator's wrong clock may be expected 0.5 s earlier. | **Looser** by one epoch without traffic, for a join within 0.5 s after a boundary. A host's own wrong clock had that allowance, and the product cannot tell which is wrong. |

A second reader's verdicts, model-labelled. It read the changes beside the product and the manual, and replayed no seed.

| Change | Verdict |
| --- | --- |
| Epochs before a map in its minute | The reason holds: once the summaries and the epoch's own tables are gone, only the minute's sum is left. The manual states it, and bounds are still checked. It is a real loss, which the known issues list. |
| A percentile of a changed customer | The reason holds, since the manual lowers that share. **Looser than needed:** the whole edge-epoch stops being due, although only the changed customers are left out, so a share that is too low passes. `checkShares` pins the share of counts, not of percentiles. |
| Sample rows after 35 s | The reason holds: rows are admitted only after their summary, and a backlog is sent once in each epoch. It affects only epochs from before the edge's return, and rows that arrive are checked as before. |
| A join under a coordinator's wrong clock | The reason holds: `DateJoin` subtracts the same tolerance whenever the two clocks disagree. The extra epoch can only name a host as missing. |
| A change of region before the confirmation may be backdated to the open blind span, and those epochs stay unconfirmed (2793a94f) | **Looser**, and the reason holds: the manual applies such an update from the printed time. The true region keeps its date, so a complete answer with the backdated one still fails. The span excuses `roster_unconfirmed` for every scope, not only for the two regions. |
| `mayHaveLostRegion` in that commit, and a percentile's least share for a reused name (99d49a9b) | Stricter: each excuses a subset of what it did. |
| The real Alertmanager's successor posts again | **It excuses a bug.** The earlier test required that a deposed shard leave a silent successor's alert. On real processes it now resolves that alert after 62 and 63 s, in two of two runs. That is fixed, and the earlier test is restored. |

## The fault checker and recounts

An edge that starts without a leader now counts its first epochs again under the map that it gets. The checker knew only the map of the measurement, and reported such an answer as wrong in one loaded run of `TestFaults/recovery`. The harness now records each recount, and the checker takes its map for a summary that is sent afterwards. Pulls and sample rows must still have the measurement's map, and every total is checked as before.

A second reader's verdict, model-labelled: the change is right, and as strict for every epoch without a recount. It newly admits only an epoch that one spool measured under the empty map, recounted under another, and then sent. Its counts are still compared with the true ones, and a retry with other bytes is still a violation. Two gaps remain. The event is not tied to the sent bytes, so a recount that a crash has undone admits the first summary too. The checker also does not require a recount, which only `test/procedures` does.

A later run failed because the checker still required the measurement's map of every pull. A recounted edge refuses a pull by customer, and an unfiltered count of one epoch then [keeps its summary](../docs/internals/pulls.md), which has the new map. The checker now admits that one case, and only if the recount had the cluster's map.

Its second reader, model-labelled, confirmed that the product was right. The case is **slightly looser than needed**: it is not tied to the sending spool, and admits a bundle's member. That reader also saw that `mayHaveOtherMap` would refuse a true `configuration_mismatch` of a recounted epoch without packets, so a recount now proves another map there.
