# alerts-11, 24: a baseline covered less than its rate

**Found by** the tester of alerts. 24 is a form of the known bug K29.

**11.** An alert that fired while a shard was down kept a baseline without that shard for a day, and so never cleared. The alert now records the epoch of such a reading. Once the rates have the shard, the baseline of that epoch is read again. Reading the present one would have made the attack usual. Test: `TestBaselineThatLacksAShardIsReadAgainOnItsReturn`.

**24.** In a cluster's first slot, the baseline was one mean, with any outage in it. A key fired on its return. The minutes are now read singly, and those with an outage are dropped as slots are. This removed the special case of a later scope. Test: `TestBaselineOfANewClusterOmitsAnOutage`.

**Cost.** Up to 20 reads instead of one in each epoch of a scope's first slot.

## K29: an outage of days

The slot before an outage was searched only without any earlier day, and only 12 hours back. An outage of five days, or of 14 hours on the first day, gave a baseline of 0.

**Fix.** The days that have the missing edges now set a minimum if they are too few for the median, or lack the seventh day. Without such a day, 23 slots from one to 60 days old are probed with one key, and the newest that has the edges is read. Dropping the other days was rejected on paper: a large fleet's share of missing edges varies, and its daily jobs would fire.

**Test.** Four cases of `TestRateIgnoresWhatIsUnusual`.

**Cost.** A scope that lacks over 0.1% of its edges in every slot of the last hour takes those probes once in a slot. They were not timed.

**Still open.** An outage is recognized only if it doubles the scope's usual share of missing edges, since history does not know a key's edges. `TestKnownBugLongOutageWithinTheUsualGapsGivesABaselineOfZero` shows it.
