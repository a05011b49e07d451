# A lost enrollment could not be repeated after a restore that also lost two recoveries

**Found by** the model test, in 3 of about 60 seeds once a step lost late joins.

**Trigger.** Shard 0 is recovered twice, an edge enrolls, and every shard is then restored from before both recoveries.

**Cause.** Each recovery skips 100,000 IDs, and 100 for each blind epoch. The edge's ID was above 200,000, and the third recovery had reserved only a little over 100,000. `fleet add` took its credential for another cluster's.

**Fix.** Until the confirmation, `fleet add` accepts an unused ID up to 100 such steps above the reservation, and later IDs follow it.

**Still open.** A host with such an ID does not repeat its join by itself, since a coordinator takes an ID above the reservation for one that it has yet to copy. If that host is down during the confirmation, later answers are complete without it, and only `status` lists it. Each 2.8 hours of the backup's age that no lost recovery had counted cover one more recovery. IDs that are derived from the time alone would collide after a large import, and to call every unknown ID lost would make hosts repeat their joins on each lagging replica.

**Test.** `test/scenarios/testdata/recovery/enrollment-is-repeated-across-several-lost-recoveries.txt`. `host-with-an-id-above-the-reservation-stays-unknown.txt` records the open part.
