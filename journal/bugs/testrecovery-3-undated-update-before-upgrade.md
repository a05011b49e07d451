# A repeated update was not marked after the restore of an older backup

ID: testrecovery-3. Found by the review of the recovery's fixes.

## How it showed

A backup of release 2b44958 was restored, and `fleet update --region` was repeated before the last member had started. The region's answers for the outage were complete and short: 280 packets for 480.

## Cause

The catalog reaches feature version 3 only when all members have joined. Before that, it does not record that an update's date is unknown.

## Fix

While the roster is unconfirmed and the catalog precedes version 3, a change of an edge's region or directions is refused, with the remedy. Rotations, peak rates and removals are taken as before.

## Test

`TestUpdateOfAnUnconfirmedRosterNeedsTheThirdFeatureVersion`, and [`old_backup_misses_undated_update.py`](../process-tests.md), which repeats the refused update once the member runs.

## Cost

After such a restore, or a restore during an upgrade, those updates wait until every coordinator runs this release.

## What failed

Recording the update at version 2 was rejected: members of the earlier release would hold another state than their peers, and answer differently.
