# K4, J9, access-10, J24: a host could not prove its lost join

**Found by** reading (K4, J24), the model test (J9), and the tester of access (access-10).

**Symptom.** After a restore had lost its join, a host with a revoked, used-up or lost token could neither deliver its spool nor leave. One with an ID above the reservation got a new ID, and lost its counts. A removed edge could claim a lost join, and so pass its token's expiry.

**Cause.** The repetition was authorized as a new join. The only proof came from the hash secret, which every former edge has.

**Fix.** [A signed receipt](../join-receipts.md) replaces that proof. An ID above the reservation also reserves the next 100,000, since other lost edges have those. `fleet add` had the same gap.

**Tests.** `TestOnlyTheReceiptOfALostJoinPassesTheLimitsOfItsToken`, `TestStatementVerifiesOnlyUnchangedAndUnderItsAuthority`, and the scenarios `hosts-repeat-their-lost-joins-without-a-usable-token` and `host-with-an-id-above-the-reservation-delivers-its-spool`. The latter, as a known-bug scenario, stopped the host within the last queried epoch, so it also lacked that epoch after the fix. It now stops 10 s later.

**Cost.** A host that has joined under an earlier release has no receipt, and needs a usable token. It no longer passes an expiry.

## D12 stays open

If a restore loses both a join and its rotation, the holder of the old disk has the same receipt as the real host. No coordinator has a record of either token, so nothing can tell them apart until both have called. `TestKnownBugRepeatedJoinEnrollsARotatedToken` still shows it.
