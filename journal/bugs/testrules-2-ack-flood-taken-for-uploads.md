# testrules-2: a flood of ACK and PSH-ACK on random ports was a flash crowd

**Found by** the review of the last fixes to rules. It is a regression of the fix for a crowd of uploads, also against release 2b44958.

**Symptom.** Segments of 1,440 bytes to ports 1 to 65535, some with PSH, were `ordinary`.

**Cause.** `isBulkTransfer` read only flags and lengths.

**Fix.** A term is no transfer if one of its ports is random and has over eight privileged values. The same applies to the older exemption for many lengths.

The review suggested requiring few destination ports. That was rejected on paper: the downloads of clients behind NAT and passive FTP uploads have random destination ports, and would be dropped. Both are cases of the test.

**Test.** `TestFullSegmentsAreAFloodOnlyOnPortsThatNoTransferUses`, and [`ack_push_flood_is_ordinary.py`](../process-tests.md).

**testfloods-1.** The next review showed that this fix gave a crowd of NFS writes a rule that dropped all of them: its clients bind ports from 665 to 1023. Counting only ports below 512 fixed that, and halved the samples that count, so 9 of 16 floods lost their rule again (testfloods-4). Now all ports below 1024 count, if at least three are below 512 and together they are a small part of the term (`TestUploadsFromReservedPortsAreOrdinary`, `TestFloodOfFullSegmentsNeedsFewSamples`). That alone lost floods on ports 1 to 5000, whose privileged ports are no small part (testlast-1), so over eight ports below 512 suffice by themselves (`TestFloodOfFullSegmentsToLowPortsIsAnAttack`). That in turn gave a rule to uploads of which 15% came from low ports (testclose-2), so it applies only to the destination port (`TestUploadsOfWhichManyHaveLowPortsAreOrdinary`). Transfers of which under a tenth come from low ports still look like a uniform range, and get a rule. The same review saw 2 of 72 floods without a rule, probably for too few samples (testclose-1), so [`ack_push_floods_lose_rules.py`](../process-tests.md) fails in some runs.

**Cost at that time.** Such a flood is still `ordinary` if it avoids the ports below 512, or has under about 2,000 samples, of which too few then have those ports. `TestKnownBugCrowdGetsARuleOrFloodGetsNone` shows the first.

**testend-1 and testend-2.** After that last change, a flood to port 443 from source ports 1 to 5000 is `ordinary` again, and downloads to clients with many ports below 512 still get a rule. Five changes of the count had only moved the error, and the wrong conclusion was that the samples are the same. [The fix](testend-1-2-ports-of-floods-and-transfers.md) reads their distribution.
