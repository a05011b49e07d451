# A delayed confirmation confirmed a later recovery

ID: operator-11, record-10. Found by the review of the operator's tools, and the review of the record.

## How it showed

A request of `fleet confirm` was held up, and then cleared the mark of a merge or of a second restore. Answers were complete without a lost edge.

## Cause

The request had no base version.

## Fix

It has one, and fails if a later change has made the roster unconfirmed. Until a restored shard has committed its recovery, it reports the version that this change will have. Two restores of one backup so differ, and a first confirmation does not conflict with the change that it commits itself.

## Test

`TestConfirmationAppliesToOneRecovery`, and both `delayed_confirm.py` (since deleted).

## Cost

`POST /edges/confirm` needs `Sketchmon-Base-Version`.

## What failed

The first version refused a valid confirmation in one run of the script. Two members had each committed a change for the same recovery, and the second followed the base version. A member now skips a recovery that the catalog has.
