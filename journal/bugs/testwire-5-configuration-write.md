# testwire-5: an edge whose disk hung followed only one move of its region

Found by the review of the edge.

**How it showed.** After two moves during the hang, pulls of the edge were `pull_unreachable`.

**Cause.** One loop applied each configuration's addresses and then wrote it to disk.

**Fix.** Another goroutine writes the newest configuration. It [also writes the customer maps](core-6-edge-disk.md#a-disk-that-hangs).

**Tests.** `TestAddressesChangeWhileAWriteHangs` and [`hung_disk_move.py`](../process-tests.md).
