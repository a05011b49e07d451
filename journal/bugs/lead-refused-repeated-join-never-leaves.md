# A host whose repeated join is refused stays missing after its shutdown

[Receipts](r5-K4-J9-access-10-join-receipts.md) have since removed the refusal. The rest of this entry precedes them.

Found by reading, and reproduced with a mock coordinator. It is open: commit 2e33fe7a fixed the leave, and was [reverted](#why-the-suspension-was-reverted). `TestKnownBugHostStaysMissingAfterItsRepeatedJoinIsRefused` is the expected failure, and the other tests named here are in that commit.

**How it showed.** A restore loses a host's join, its token refuses the repetition, and the host then shuts down. The leave failed after 45 s, and the refused record had no end. Answers stayed partial until `fleet remove --as-of`. No count was wrong.

**Cause.** A leave first delivers the spool, which the cluster does not accept from that host. The only end that a host could state was final.

## The leave

| Option | Result |
| --- | --- |
| Delete the credential and send the end, as for a first join | Rejected. A reboot leaves too. The host would join as a new edge and abandon its spool. That trades a marked gap for lost counts. |
| Send `has_ended` and keep the credential | Rejected. The coordinator cannot tell that end from an operator's removal. It would ignore the host's next refusal, unmarked, and date a later join after the spool. A token that had just become usable would enroll and end the edge, and revoke the credential. |
| Send `is_suspension` and keep the credential | Built, and reverted. |

**Invariant.** The end of a record with `Refusal.IsSuspended` holds only until its host tells of later traffic. A suspension enrolls nothing, and alters the end of neither an enrolled edge nor a record that an operator has removed.

- It is a field of its own, so that an older coordinator, or one before feature version 4, reads it as a plain repetition. The leave then fails as before, and the host stays missing.
- Each step erases the record and adds one from the same first epoch. One record for each boot would have left ended records over the epochs that the spool later fills. In return, the time in which the host was off is missing if it starts again, as after a crash.
- My first draft did not count a resumption against `maxRefusalCount`, so a holder of an expired token could have added erased records without limit.
- A pending join with an end used to absorb every later request of its host. A pending suspension does not.
- A plain repetition that is delayed past the suspension reopens the record. That marks too much, never too little.
- A running edge still repeats for 40 s, since the cause may be an unreachable first shard. The end is that much later than the traffic's.

**Tests.** `TestLeaveSuspendsARefusedRepetitionAndRetainsTheSpool` (a real edge and a mock coordinator), `TestSuspendedHostIsNotExpectedUntilItsNextStart` (a real coordinator), `TestNextStartReplacesAPendingSuspension`, and `internal/catalog/suspension_test.go`. The first two failed before the fix.

## Why the suspension was reverted

Its review found that it traded a marked gap for an unmarked one. A suspended host that started again stayed unexpected if that start failed on its `lock`, its `spool` or an empty `credential.yaml`. On real processes, the last two gave complete answers with 0 of 500 packets. A suspension that was delayed past a restart also ended the running host's record.

`reportFailedStart` and `Run` both assume that a host with a credential is expected, and a suspension breaks that invariant. A second attempt needs a stored marker of the suspension, which every failed start reads, and a boot ID in the request.

## The token that has expired since

This was the one refusal that no operator had asked for, and it is fixed. `host-repeats-its-lost-join-after-its-token-has-expired.txt` and `TestOnlyAProvedRepetitionPassesAnExpirySinceTheBackup` are the tests.

| Option | Result |
| --- | --- |
| Judge the token at the host's first epoch, if that is in a blind span and `MayBeLost` holds for its ID | Rejected on paper. The caller states both the epoch and the ID, and a recovery reserves at least 100,000 IDs. Whoever finds the expired token, as in an old machine image, would get a credential and the customer map until the span is pruned. |
| A proof from the schema's hash secret | Chosen. Only enrolled edges receive that secret, and each has it on disk, so nothing new is stored. The token must have been usable at the backup's time. A former edge that also holds such a token can enroll, but it has had the customer map before, and revoking the token stops it. |
| A receipt | Not built. The token's catalog entry gets a random key, which no file has. A join returns an HMAC of the edge's ID, token hash and first epoch, and the credential file stores it. A repetition with a valid receipt and a first epoch in a blind span passes an expiry, but no revocation. To be solved: tokens without a key, `fleet rotate`, and a receipt whose edge was removed within the lost span. |
