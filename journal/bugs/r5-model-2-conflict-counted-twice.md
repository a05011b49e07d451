# model-2: a refused summary raised the upper bounds twice

**Found by** the model, in the seed 600169.

**Symptom.** After a restore, `lost_packets` of an edge with a clone was 15,050, although all the conflicted epochs had 12,622 packets. The upper bounds were too wide, and the share too low.

**Cause.** An edge sends its refused summaries again after a recovery. Retention had deleted the keys that name them, so the store recorded them as new late conflicts, and history added those to the tables that already had them.

**Fix.** The checksum of a refused summary stays until the late cutoff, like that of an accepted one. It applies from feature version 5, which introduced these totals.

**Test.** `TestRefusedSummaryIsRecordedOnceAcrossTheRetention`.

**Cost.** A key of 25 bytes for each refused summary, for a day.
