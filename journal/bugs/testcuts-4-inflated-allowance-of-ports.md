# testcuts-4: a trickle of cut-off packets kept port alerts from clearing

Found by the review of cut-off headers.

**How it showed.** A rule on `dst_port` kept firing beside cut-off traffic of a tenth of its threshold. The allowance was 56 to 100 times that traffic.

**Cause.** A summary's header counts cut-off samples, and each gets the largest packet length and the highest exporter rate. Only `customer+dst_port` limited that by the port `none`.

**Fix.** Every pushed dimension with the port limits it by the same key with the port `none`, which has the true weights and lengths. So does the count that decides a rule's error.

**Tests.** `TestAllowanceOfPortIsAtMostTheCountOfNone` and [`small_cut_traffic_blocks_rule.py`](../process-tests.md).

**Cost.** Two more views for a request on ports, in an epoch with cut-off samples. Ranges and pulls keep the wide, valid allowance.
