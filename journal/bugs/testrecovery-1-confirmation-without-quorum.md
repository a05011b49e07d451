# A confirmation passed while a shard had no quorum

ID: testrecovery-1. Found by the review of the recovery's fixes.

## How it showed

The first shard was restored, and one of three members of the second shard ran. `fleet confirm` passed. An edge that had been removed after the backup was then counted in complete answers.

## Cause

The confirmation objected only to a shard of which no member replied. A member without a quorum replies, and hands over nothing.

## Fix

Each other shard must have a leader whose catalog has reached the first shard's version. A shard copies the change of a recovery only after its own lost changes are merged. The confirmation waits 10 s for that, and then fails and names the shard.

## Test

`TestConfirmationObjectsToAShardWithoutQuorum`, and [`confirm_without_quorum.py`](../process-tests.md).

## Cost

A shard's status has the new field `catalog_version`.

## What failed

Nothing was tried before. A leader alone would not do, since it may have been elected just before the call.
