# testbook-1 to -4: late floods without an alert or an error

**Found by** the review that checked a record of clients' requests against the promises. Its scripts have been [replaced](../process-tests.md).

## testbook-1: a follower that lagged hid its shard's late summaries

**Symptom.** One follower of a further shard had a hung disk, or was cut off from its shard. A spooled flood on that shard fired nothing, and no rule had an error.

**Cause.** Any member listed the revisions, without a barrier, and calls stay with the member that last replied. A revision that stays too low hides the gain.

**Fix.** Only the leader lists them, and a follower [forwards the call](testscans-1-link-hides-late-flood.md). A barrier was rejected on paper: on slow links within a shard it would always exceed the call's 500 ms, with the same silent miss. A variant of the script that hangs the leader's disk passed too.

**Tests.** `TestOnlyTheLeaderListsRevisions` and [`stale_member_hides_late_flood.py`](../process-tests.md).

**Cost.** A step that falls into another shard's election lacks that shard, so up to 180 epochs are evaluated again. A follower of release 2b44958 still answers.

## testbook-2: a late edge had no samples

**Symptom.** An edge spooled a flood, and restarted or left. A rule on `dst_addr` had neither an alert nor an error.

**Cause.** The partial pull counted as the epoch's evaluation.

**Fix.** A late epoch with new summaries gives the error about late traffic if its pull lacks an edge for good, and the pushed totals of those edges could put a key over the threshold. That is at once for `samples_not_retained`, and after the last pull for an edge that does not answer. No alert is possible, since the samples are gone.

**Tests.** `TestLateEdgeWithoutSamplesIsAnErrorOnlyIfItsTotalCouldFireTheRule` and [`restart_hides_unpushed_flood.py`](../process-tests.md).

**Cost.** Up to four queries of single edges. With more such edges, or a busy one, the rule has the error without a flood. An edge that has left gives the error only after 12 minutes.

**The newest epoch** was not tested at first, so an edge that restarted between its summary and its table gave no error. It has the same test now (`TestEdgeWithoutSamplesInTheNewestEpochIsAnErrorOnlyIfItsTotalCouldFireTheRule`).

## testbook-3: the note of a summary that came too late was lost

**Symptom.** A flood arrived 36 minutes late, and gave neither an alert nor an error if the first shard was down for the next 12 minutes, or if the leader that had accepted it was killed within 2 s.

**Cause.** The note is in that leader's memory, and expired after 10 minutes, whether or not it had been polled.

**Fix of the first case.** A note waits up to 25 hours for its first poll, and takes the time of that if it has waited five minutes. `TestSummaryThatIsTooLateInAnOutageGivesTheRuleAnError` and [`late_arrival_is_forgotten.py`](../process-tests.md) show it.

**Fix of the second case.** Before a batch with such summaries is proposed, the leader stores their edges, directions and range of epochs in the blob `late-arrivals`. A new leader reports the blob's contents as arrivals. It is emptied a minute after the polls have taken the last one. Every release applies blobs, so this needs no feature version. `TestNewLeaderReportsASummaryThatWasTooLate` and the script with `--leader-change` show it.

**Rejected on paper.** A note that is written after the commit is lost with a leader that stops between the two, and the edge's repeat is then only a duplicate. The revisions of the late minutes do not say which edge is new, and omit the summaries that a longer retention still stores. An earlier guess, that replicated notes need a new command, was wrong.

**Cost.** A backlog takes one more commit for each five minutes of its epochs, and for each batch with a further edge. The blob has one range for all edges, with up to five further minutes, and includes summaries that are then refused. So a change of leader before it is emptied can renew the error, name a later time in it, or give it for a duplicate.

## testbook-4: a repeated alert stated the rate at which it had cleared

**Symptom.** While Alertmanager was down, the leader changed just after an alert had cleared. The late repeat of that alert said 9 packets/s for a flood of 24,000.

**Cause.** The new leader repeated the firing before it had loaded its record.

**Fix.** The repeat waits for the first attempt to load it, usually one step. If that fails, the alert is still repeated, with the later rate.

**Tests.** `TestNewLeaderRepeatsAnUnsentAlertWithTheRateAtWhichItFired` and [`repeated_alert_has_cleared_rate.py`](../process-tests.md).

## Three leads of that review

Each is shown only in a Go test.

**A rule that was set while its scope was unavailable** began with its first success, and never evaluated the outage. Its first failure now sets `first_epoch`, so those epochs and minutes are evaluated late (`TestRuleThatIsSetInAnOutageOfItsScopeEvaluatesTheOutageLate`).

**While every rule's scope was empty**, no rule advanced, and only epochs before the newest evaluated one can be late. That limit now follows the clock, a minute behind. The test then showed a second cause: the late alert resolved as `scope_removed` one step later, before Alertmanager would notify. A late alert now lasts its 10 minutes (`TestSkippedEpochIsEvaluatedAfterTheLastEdgeHasLeft`).

**The 500 ms of `ListRevisions`** are not too short by themselves, since a shard whose polls take longer counts as unreachable. But the member that had last replied was asked first, even if it had stopped. With a round trip of over 300 ms, the hedge after 200 ms never ended in time, so the order never changed. The call now starts with the reported leader (`TestRevisionsOfADistantShardAreListedAfterItsLeaderChanges`).
