# The spooled epochs of an outage were read under the backup's catalog

ID: testoperator-7. Found by the review of the operator's tools.

## How it showed

After a restore and a repeated `fleet update`, a region's answers for the outage were complete and short. After a repeated `customers set`, every edge was `configuration_mismatch` for the outage.

## Cause

A repeated change applied from its repetition.

## Fix

The summaries that wait for the confirmation show the map under which edges have counted. Once that map is set again, the leader gives it those epochs, before it takes the first summary. Nothing shows the date of an update, so its two regions keep `roster_unconfirmed` from the backup until the update, unless a merge brings the date.

The map applies only from the cutoff, because history has recorded the earlier epochs. The cutoff therefore stays within the backup, or at most a day back, until the confirmation (see testrecovery-6), and history records the empty epochs again under the map before they expire.

## Test

`TestRepeatedChangesCoverTheSpooledEpochs`, and the script. `TestRepeatedMapCoversEpochsAfterTheRetention` covers epochs that expire before their spools arrive. It passes without the delay of the cutoff, because a sole shard takes no summary that could move its cutoff before the confirmation. `TestSummariesUnderALostMapWaitForItsRepetition` has an intact shard that does, and fails without the delay.

## Cost

An update that is new, and is made before the confirmation, also leaves its regions partial since the backup.

## What failed

Dating every repeated change from the backup is wrong for a change that is new. The first version dated the map in the background only, and a prompt confirmation overtook it.
