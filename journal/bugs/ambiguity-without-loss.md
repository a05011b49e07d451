# The fixes of inputs-7 and K21 made healthy edges partial

**Found by** the reader of those fixes' stated costs.

**Symptom.** An sFlow host with `mtu` was degraded in most epochs. So was any edge that sampled one later fragment to an address whose port decides the customer, which on the Internet is most epochs of a large fleet. Every fleet answer would have been partial, and no `below` rule would have fired.

**Cause.** A summary had one way to raise upper bounds, counted loss, and that always degraded the edge.

**Fix.** A flag states that a direction's loss is only ambiguity. The bounds come from the summary's scope and the coverage from its totals, so nothing else changes: history, pulls and alerts already carry the wider bounds. With any real loss in the same epoch, the flag is absent and everything is loss. An ambiguous packet adds at most its headers to the bytes; at the largest frame's length, it would have added a quarter of the host's bytes to each customer's bound.

An edge sets the flag only once the cluster has feature version 3, and is degraded until then.

**Tests.** `TestAmbiguityWidensTheBoundsOfACompleteAnswer`, `TestAmbiguityIsSealedOnlyOnceCoordinatorsAcceptIt`, `TestBoundsHoldSegmentsBelowMTU` and `TestPacketWithUndecidedCustomerWidensTheBounds`.

**Second pass.** "Nothing else changes" was wrong, as the review of the inputs showed three times:

- testinputs-1: an alert cleared during its flood. Its quiet run took the loss from the degraded edges, which ambiguity had left, so the allowance averaged out like noise. A result now carries its uncounted part (`TestAmbiguousPacketsDoNotAverageOut`).
- testinputs-2: fragments to one shared address silently held back every `below` rule. Only the customer of such a sample is undecided, so only tables, pulls and standing rules that read customers get the allowance. A `below` rule that the allowance still holds back reports an error (`TestOnlyAPullThatReadsCustomersHasTheAmbiguousSamples`, `TestBelowRuleNamesTheAmbiguityThatHoldsItBack`).
- testinputs-3: a pull thinned its lost samples and not the ambiguous ones, which hid real loss (`TestThinnedRangeKeepsItsLossBesideAmbiguity`).

**Third pass.** The review of the connectors found four more, all from the first design:

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| testconnect-2 | `analyze --customer` by another field was exact and short: 100 for 400. | Only a pull stated that it reads customers. | `analyze` does too. | `TestCustomerFilterAllowsForLaterFragments` |
| testconnect-3 | An alert cleared during a fragmented flood when its edge stopped. | The edge's last rate had its loss, and not its ambiguity. | It has both, also where the edge cannot be read and its rate is inferred. | `TestEdgeThatStopsKeepsItsAmbiguousPacketsInItsLastRate` |
| testconnect-4, and the rest of testinputs-2 | Fragments to one shared address kept an unrelated customer's alert firing for good, and its `below` rule from firing. | The allowance was one sum for all customers. | A scope states the part of its loss that is undecided. A key whose customer has no restricted row, and is not the default around one, leaves that part out. An alert that the rest keeps firing has an error. | `TestUndecidedPacketsWidenOnlyTheirPossibleCustomers`, `TestUndecidedPacketsOfATableHoldBackOnlyTheirPossibleCustomers`, `TestAboveRuleNamesTheAmbiguityThatKeepsItFiring` |
| testconnect-5 | One lost sFlow datagram fired a loss alert for 20,000 fragments/s. | With any real loss, the flag was absent and everything was loss. | The summary has both counts. | `TestLossBesideAmbiguityIsReportedAlone` |

The second pass had guessed that a bound for each key needs a further column in every table. It needs only the map, which says who can own an undecided packet. Another attempt dropped the allowance in the alerts alone, with a second query to tell it from loss. It worked, and left the answers as wide as before.

**Cost.** Two numbers in a summary that has ambiguity, and one pass over the rows when a map with ports is decoded.

**Fourth pass.** A range gave the allowance to every customer, because history did not store the undecided part and the engine did not know whether the range had one map. History now stores it, in two numbers for each measure of a table that has any. A range, a series, `changes` and a percentile leave it out like an epoch, if the catalog shows the newest map for all their epochs (`TestRangeGivesUndecidedPacketsOnlyToTheirPossibleCustomers`, `TestRangeIsNarrowedOnlyUnderOneMap`).

**What remains.** Coordinators decode only the newest map, so time under an earlier map gives the allowance to every customer (`TestKnownBugEarlierMapGivesUndecidedPacketsToEveryCustomer`). sFlow's `mtu` gives its allowance to every key, although a further segment has the key of its buffer (`TestKnownBugUncountedSegmentsWidenEveryKey`). A coordinator cannot narrow that one: a summary states only the sum, and neither the keys of the buffers nor the two MTUs that would limit a key's share. It needs a further column, or a factor, in the summary, in history, in pulls and in standing queries. Those bounds are valid and wide, and a rule that they hold back has an error (`TestBelowRuleNamesTheAmbiguityThatHoldsItBack`).
