# access-9: a join gave an edge up to 64 labels

**Found by** the tester of access.

**Symptom.** A host joined under a name with 20 labels, by a token with 20 others. No single label of the 40 could then be removed.

**Cause.** `applyTokenLabels` merged without a check, and `PrepareLabels` validated the whole result of any change.

**Fix.** `PrepareJoin` refuses the host, which is then listed with that cause and retries. A check in `Apply` would have made replicas of two releases differ. A change that only removes labels always passes.

**Test.** `TestJoinKeepsTheLimitOfLabels`. The script waited for the host in `/edges`, which omits refused hosts, so a copy of it also accepts the refusal in `/status`. Its check of the number of labels is unchanged.

**Cost.** Such a host is missing, and spools, until the operator removes labels.
