# testroster-1, testroster-2, testroster-4: a removed host joined again with wrong dates

Found by the review of the roster's fixes.

## How they showed

- testroster-1: a removed host booted with its old credential, and its edge failed to start. Those epochs were complete without it, also after it had joined.
- testroster-2: a clone was cut off until its original had left. The shared epochs stayed complete, with a fifth of the traffic.
- testroster-4: one summary in the spool of a host that had been off made its whole downtime partial.

## Causes

`Announce` made no call while a credential was stored, and `joinCluster` deleted the recorded start that the later join needed.
The join had one date: the oldest spooled epoch, but not before the removal. That is too late for a clone, and too early after a downtime.

## Fix

`Announce` presents the stored credential once, and joins if it is removed. `planRejoin` dates the new edge from the first start or
spooled epoch of this boot, and not before the removal. The spooled epochs before that date get an ended join with the new
`epoch_count`. It has no `host_id`, since it would otherwise erase the record of this boot's failed starts.

Dating the new edge from the first spooled epoch after the removal is not enough: with `fleet remove --as-of`, the old summary is such an epoch.

## Failed starts without a coordinator

The first start was then known only in memory once the edge ran, and `start.yaml` holds for one boot. If the failed starts reached no coordinator,
and the edge or the host restarted before it did, those epochs stayed complete without it. A host with a credential now stores the epochs of its
failed starts in `failed-starts.yaml`, and `planRejoin` treats those after the removal like spooled ones. That costs one synced write for each
epoch of failures. `TestOfflineFailedStartsOfARemovedHostOutlastARestart` and [`offline_failed_starts.py`](../process-tests.md) show it.

Keeping `start.yaml` until a coordinator accepts the credential would not outlast a reboot. Keeping it for the whole boot would make an edge that is
stopped, removed and started much later missing in between. The time from a boot's last attempt until the host goes down stays unknown, as in K11.

## Tests

`TestRemovedHostIsExpectedFromItsFailedStart`, `TestRemovedHostIsMissingInTheEpochsOfItsSpool` and `TestEndedJoinCoversOnlyItsEpochCount`.
`TestRemovedHostJoinsAgain` and `TestRemovedHostShutsDownBeforeItJoinsAgain` now expect the ended join too.

## Cost

A failing start waits up to 5 s for unreachable coordinators. An ended join uses a count of the token. A host cannot tell whether it is a clone,
so it can be missing twice in an epoch, or in one whose acknowledgement it had lost. A coordinator of 2b44958 ends the record at its own time.
