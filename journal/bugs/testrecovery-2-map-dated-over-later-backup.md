# A repeated customer map was dated over another shard's backup

ID: testrecovery-2. Found by the review of the recovery's fixes. The fix of testoperator-7 had caused it.

## How it showed

Every shard was restored, the second from a later backup than the first. After the repeated `customers set`, the epochs between the backups were `configuration_mismatch` on the second shard, whose counts by customer had been complete.

## Cause

The map was dated from the first shard's highest epoch. The second shard's backup had later summaries, under the previous map.

## Fix

Each coordinator reports its shard's highest epoch, and the map starts after the highest of any restored shard. A map that began earlier would be in that shard's backup.

## Test

`TestRepeatedMapRetainsTheEpochsOfALaterBackup`, and [`backdating_overrides_later_backup.py`](../process-tests.md).

## Cost

One more field in the report between coordinators.

## What failed

The earlier fix was tested with only one shard.
