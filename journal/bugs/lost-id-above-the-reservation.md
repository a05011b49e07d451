# A lost enrollment could not be repeated after a restore that also lost two recoveries

**Found by** the model test, in 3 of about 60 seeds once a step lost late joins.

**Trigger.** Shard 0 is recovered twice, an edge enrolls, and every shard is then restored from before both recoveries.

**Cause.** Each recovery skips 100,000 IDs, and 100 for each blind epoch. The edge's ID was above 200,000, and the third recovery had reserved only a little over 100,000. `fleet add` took its credential for another cluster's.

**Fix.** Until the confirmation, `fleet add` accepts an unused ID up to 100 such steps above the reservation, and later IDs follow it.

**A host that was down during the confirmation** did not repeat its join, since a coordinator took an ID above the reservation for one that it had yet to copy. Later answers were complete without it.

| Option | Result |
| --- | --- |
| Derive IDs from the time alone | They collide after a large import. |
| Every coordinator calls every unknown ID lost | New hosts repeat their joins at each lagging follower. |
| Only a leader does, and only after a recovery | Chosen. A repetition of a join that exists changes nothing. |
| The host also keeps its ID, and so delivers its spool | Rejected. Each such join could raise the next ID by 10 million, so 430 calls with a join token would exhaust the IDs. The host gets a new ID, and its epochs until then are marked. |

**Tests.** `enrollment-is-repeated-across-several-lost-recoveries.txt` and `host-with-an-id-above-the-reservation-repeats-its-join.txt` in `test/scenarios/testdata/recovery`.
