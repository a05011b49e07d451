# K9, K10, K47: the hosts of a revoked token

**Found by** the implementation work, as documented limits, and reproduced by the review of the known bugs.

**Symptoms.** A revocation erased the token's refused hosts, so past answers became complete and short (200 for 480). A later host with that token was in no answer.

**Cause.** Every revocation was taken to mean that the token had leaked.

**Fix.** A revoked token still records its hosts as refused, and is not pruned. `revoke --leaked` erases and ignores them, and cannot be undone, so a delayed plain revocation changes nothing. The stored field is `records_hosts`, since tokens that are already revoked must keep their effect in a replay.

The record that stands for all hosts after a token's first 1,000 had a similar hole: once removed, it hid every later host. A later host now adds it again.

**K47** has no further fix. An edge needs the customer map to count, and a token exists to make edges, so the manual now says to keep it as secret as the map. An expired token must make answers partial, because its holder may be a real host. `--leaked` ends that. `TestKnownBugJoinTokenHolderReadsTheCustomerMap` shows the read, and `TestKnownBugHostThatHasReachedNoCoordinatorIsInNoAnswer` the partial answer.

**Tests.** `TestOnlyALeakErasesTheHostsOfARevokedToken`, `TestRemovalOfFurtherHostsDoesNotHideLaterOnes` and `TestRefusedHostIsMissingUntilItJoinsOrAnOperatorActs`.

**Cost.** One flag. A token that is revoked before feature version 3 ignores later hosts, as before.
