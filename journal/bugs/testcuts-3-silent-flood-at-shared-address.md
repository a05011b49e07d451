# testcuts-3: a flood with cut-off ports to a shared address gave its customer's rules no error

Found by the review of cut-off headers.

**How it showed.** The rules on the customer had neither an alert nor an error at twice their threshold.

**Cause.** Such packets have the customer `none`, so they were undecided, but no part of the cut-off count that a rule checks.

**Fix.** For a rule on a customer that shares an address, the coordinator also reads the pushed key `none+none` of `customer+dst_port`, and takes the least of its count, its uncounted packets and the cut-off packets. Using all undecided packets was rejected: later fragments at the largest packet length would give healthy rules a lasting error.

**Tests.** `TestCutOffFloodToSharedAddressGivesOnlyItsCustomersAnError` and [`shared_address_flood_silent.py`](../process-tests.md).

**Cost.** One more query of a key for each scope and step. The error goes to every customer that shares an address, whatever the rule's other filters, and needs `customer+dst_port` among the pushed dimensions, as by default.

**Without that dimension** the table `customer` cannot tell cut-off packets from later fragments and unmapped addresses, and the rule stayed silent. It now has a standing error that names the dimension (`TestRuleOnASharedAddressHasAnErrorWhileThePairIsNotPushed`). Refusing the rule would not do, since a later map or contract can create the case.
