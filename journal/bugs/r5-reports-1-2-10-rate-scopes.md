# reports-1, 2, 10: a record took the rate of another scope

Found by the tester of outside reports, from vendors' documents and real captures.

## How it showed

Complete totals were 10 to 100 times too low. An interface's two directions overwrote each other (1), an egress record took the rate of its input interface (2), and a `samplerId` was looked up among `selectorId` values (10).

## Cause

The scope had no direction, the two IDs shared a slot, and an announcement for another interface or template still applied as "the domain's only rate".

## Fix

`rateScope.rank` is 0 if the announcement and the record contradict each other in any field. Different rates of the highest rank are ambiguous, and so are those of line cards, and two that one datagram states for one scope. Hashing every unknown scope field was rejected: an exporter that varies one would fill the table.

## Test and cost

`TestRateNeedsItsWholeScope`. All real captures still match tshark. A record of an interface or template for which the exporter announces nothing now needs `default_rate`.
