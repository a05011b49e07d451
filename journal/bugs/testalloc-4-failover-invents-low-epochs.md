# testalloc-4: a failover in a young cluster lowered the median, and growth passed the budget

The review of the allocator's fixes found it. A shard elected a leader about a minute after its traffic began. A growth of 2.8, within `surge_growth`, then took 72,521 to 108,527 samples/s of a budget of 40,000.

**Cause.** A new leader reads the hour's loads from history. For an epoch without a record it took its minute's mean, also for the epochs before the first. That gave low loads with a full count of edges, and a young memory takes its first loads as its median. Since the fix of fleet-11, one shard's invented epochs sufficed.

**Fix.** A minute's mean stands only for an epoch whose own record has expired, and only if the previous minute had packets.

**Test.** `TestShardLoadOmitsTheMeanOfAPartlyCountedMinute`, and [`failover_lowers_median.py`](../process-tests.md).

**Cost.** A new leader makes up to two more small reads for each epoch without a record, and lacks the first minute of traffic once its epochs have expired.
