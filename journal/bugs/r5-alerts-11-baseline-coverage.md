# alerts-11, 24: a baseline covered less than its rate

**Found by** the tester of alerts. 24 is a form of the known bug K29.

**11.** An alert that fired while a shard was down kept a baseline without that shard for a day, and so never cleared. The alert now records the epoch of such a reading. Once the rates have the shard, the baseline of that epoch is read again. Reading the present one would have made the attack usual. Test: `TestBaselineThatLacksAShardIsReadAgainOnItsReturn`.

**24.** In a cluster's first slot, the baseline was one mean, with any outage in it. A key fired on its return. The minutes are now read singly, and those with an outage are dropped as slots are. This removed the special case of a later scope. Test: `TestBaselineOfANewClusterOmitsAnOutage`.

**Cost.** Up to 20 reads instead of one in each epoch of a scope's first slot.

**Still open.** An outage that is in every window still lowers a baseline, since history does not know a key's edges.
