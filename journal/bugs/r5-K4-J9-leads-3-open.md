# leads-3: still open

K4 and J9, which this entry also had, are [fixed](r5-K4-J9-access-10-join-receipts.md).

## leads-3: an edge without any map

`TestKnownBugEdgeWithoutAnyMapLosesItsCountsByCustomer` shows it. Unlike a [late map](../late-customer-maps.md), the empty map gives every packet to `none`, so nothing can be converted. A fix must spool such an epoch's samples, or its counts by destination, and seal it when the map arrives. The edge now logs that it counts no customer.
