# testcuts-2: one customer's cut-off packets kept other customers' alerts from clearing

Found by the review of cut-off headers.

**How it showed.** A rule without a key that a standing query counts kept every alert firing at rate 0, while any one address got cut-off packets over the threshold.

**Cause.** The edge kept one count of the packets that may match for the whole table, and the coordinator gave it to every key.

**Fix.** The edge counts those packets in a second counter, by the key's fields that cannot be cut off, and reports each count as bounds with a key. The coordinator limits a key's allowance to the sum of those. A new field of `StandingCount` was rejected: an old coordinator would have read such entries as counts.

**Tests.** `TestCutOffPacketsKeepOnlyTheAlertOfTheirKeyFiring` and [`other_customer_blocks_clearing.py`](../process-tests.md).

**Cost.** While packets lack a field, a table can take twice its memory and report size.
