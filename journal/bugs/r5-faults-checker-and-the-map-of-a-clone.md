# The fault checker judged an edge's summary by its clone's customer map

**Found by** the slow tier of `test/faults`, at a load average of 218.

**Symptom.** `TestFaults/catalog_and_pulls` reported 36 ranges by customer that "cover an epoch for which an edge sent no countable summary", and one series point whose total exceeded what its edges had sent.

**Cause.** The checker was wrong, and the answers were right. The load moved two faults into one epoch. An edge of a cut-off shard counted all of it under the earlier map, and its summary was stored. Its clone started in that epoch under the empty map, and its `started_mid_epoch` summary was refused as a conflict. The answers covered the edge, and marked it as degraded. The checker pooled the maps of both spools, found the empty one, and called the edge uncountable. That also left its packets out of the point's maximum.

**Fix.** `hasCountsByCustomer` requires one spool that has both measured under a map that is not empty and sent a countable summary. The check of single epochs skipped every edge with several measurements, and now applies to those too.

**Tests.** `TestCheckerMatchesEachCustomerMapWithItsSpool`. A temporary script that starts clones during "replace the customer map across a partition" gave 42 such violations with the old checker and none with the new. Each run had 8 edge-epochs with a late map and a clone. It did not repeat the violation of the point.

**Cost.** None in the product.

**Wrong guess.** The first suspect was a product that counts a table of the empty map. `Catalog.findEpochReassignment` excludes that map.

## An edge host that ended on SIGTERM

In the same run, `TestFaults/instrumented` reported "edges-0 exited (signal: terminated)" some time after 20:22:10. Neither that test nor the edge sends SIGTERM to an edge host, and its parent-death signal is SIGKILL. At 20:22:10, a tester on the same machine sent SIGTERM to the saved ID of a process that was due to have ended, and got no error. IDs there wrapped about every two minutes, so the host very probably had that ID; the number was not kept. Nothing was changed, since the test must report such an exit.
