# tstate-3: a customer's token read other customers' traffic after a late map

**Found by** the tester of the changes to the catalog and the store, on real processes.

**Symptom.** A customer with 160 packets had the upper bound 126,017 in a complete answer, beside a neighbour with 124,432. With a shard that was cut off past the retention, the bound gave away that shard's total.

**Cause.** The [fix of late maps](../late-customer-maps.md) adds the omitted traffic to the undecided loss, and a token got an operator's bounds.

**Fix.** `customerBackend` sets `Request.IsRestricted`. If a row of such a request has undecided loss, a map has changed, and an edge is degraded, the engine removes that loss from the bounds. The answer is partial, also for an unchanged customer who shares an address, and a percentile takes the step as a gap. An operator's answers are unchanged.

**Test.** `TestCustomerTokenReadsNoOtherTrafficUnderALateMap`. Without the fix, all six reads of both affected customers fail it.

**Cost.** The token's upper bound no longer holds in such an answer. It also loses the fragments of shared addresses, since both are in one field. Counted loss hides the reason of a late map, so the test is for any degraded edge and not for `configuration_mismatch`. An operator still gets the wide bound for an unchanged customer who shares an address.
