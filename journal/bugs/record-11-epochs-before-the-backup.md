# Epochs before the backup were complete without a lost edge

ID: record-11, operator-7. Found by the review of the record, and the review of the operator's tools.

## How it showed

A restore lost a late join, or a re-enrollment. The epochs that it had made partial were complete, before and after the confirmation.

## Cause

The recovery assumed that no lost change is dated before the backup. The repeated `fleet add` started the edge there too.

## Fix

Every epoch is partial until the confirmation. A repeated enrollment starts at the earliest of the backup, the end of its name's previous edge, and the `first_epoch` that a joined host now stores in its credential.

## Test

`TestRestoreKeepsAnswersPartialUntilTheRosterIsConfirmed`, `TestLostReenrollmentStartsAtTheRemoval`, `TestLostJoinIsEnrolledFromItsFirstAttempt`, and the model's step `restoreAcrossLateJoin`. Seed 4 finds either half of the fix when it is reverted.

## Cost

A restore drill marks all its answers. An earlier release refuses the credential of a host that has joined under this one. A host that joined under an earlier release still needs `fleet update --since`.

## What failed

Starting at the token's creation would make a month of answers partial, so it was not built.
