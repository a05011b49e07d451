# K4, J9, leads-3: still open

No fix was built in this round. Each loss is marked, and has a test that asserts it.

## K4 and J9: a host cannot repeat its join after a restore

`TestKnownBugHostStaysMissingAfterItsRepeatedJoinIsRefused` and the scenario `known-bug-host-with-an-id-above-the-reservation-loses-its-spool` show them. [The earlier attempt](lead-refused-repeated-join-never-leaves.md) was reverted.

The present proof of an enrollment is computed from the hash secret, which every edge has had. If it passed a revocation, a limit or a lost token, any former edge could enroll.

A receipt would work: an HMAC, under a key in the catalog that no edge gets, of the edge's ID, name, region, token hash and the version of its enrollment. A repetition would be accepted if `Recoveries.Excludes` holds for that version, and would keep its ID. It needs a key from before the backup, and a pending join without a token. It also readmits a host that was removed within the lost span, such as one that had joined with a leaked token, unless the operator confirms each. That decision was not made.

## leads-3: an edge without any map

`TestKnownBugEdgeWithoutAnyMapLosesItsCountsByCustomer` shows it. Unlike a [late map](../late-customer-maps.md), the empty map gives every packet to `none`, so nothing can be converted. A fix must spool such an epoch's samples, or its counts by destination, and seal it when the map arrives. The edge now logs that it counts no customer.
