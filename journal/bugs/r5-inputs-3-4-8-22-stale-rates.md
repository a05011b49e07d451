# inputs-3, 4, 8, 22: a rate outlived its exporter's use of it

Found by the tester of inputs, with real processes.

## How it showed

Complete answers were off by a factor of 10 after a restart with samplers in their own domain (3), after an interface lost its own rate (4), and after a reload of `override_rate` (8). A restart also deleted the rate that it had just announced (22), and a new options template made the rate ambiguous for an hour (4).

## Cause

An announcement was deleted by its scope, not by its sender, and otherwise lasted an hour. A declared rate had no history.

## Fix

An announcement has an origin and a state. A restart discards those of its origin, and puts those of other domains in doubt unless these have restarted too. One that misses three of its own refreshes while its origin's others continue is withdrawn, and amends the epochs since its last refresh unless its successor has the same rate. A successor in another options template withdraws it at once. Former declared rates widen the bounds for `max_delay`, also across a restart of the edge.

A doubted or withdrawn rate still counts if no other applies, with `template_unconfirmed`. Refusing it would have dropped all counts until the next announcement after the reboot of one line card.

## Tests and cost

`TestRestartLeavesNoEarlierAnnouncementUnmarked`, `TestRestartKeepsTheAnnouncementsThatFollowIt`, `TestWithdrawnAnnouncementAmendsTheEpochsSinceItsLastRefresh` and `TestChangeOfADeclaredRateIsBoundedWithBothRates`. An announcement that was heard only once has no interval, and is still withdrawn only after an hour. An exporter of packets now has bounds for both rates for 5 s after a change.
