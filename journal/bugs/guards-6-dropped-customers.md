# guards-6: after 8.5 million customers had been dropped, no map was accepted again

**Found by** the review of the guards, with [`dropped_customers.py`](../process-tests.md).

**Symptom.** After two mistaken maps of 4.4 million names, the correct map and the empty one failed with `command of 69289221 bytes exceeds the limit`.

**Cause.** Each schema listed every customer that was ever dropped, as a JSON array of IDs.

**Fix.** From feature version 3, a schema has a bitmap where that is shorter. With the most names that a cluster can have, either form is under 5 MB. Ranges of IDs would not be bounded: 5 million mapped customers can divide the others into 5 million ranges.

**Test.** `TestManyUnmappedCustomersFitAChange`.

**What remains.** Names are permanent, so coordinators keep those of a mistaken map in memory, and edges download them with each later map. A cluster that is already stuck recovers only once its upgrade has finished.
