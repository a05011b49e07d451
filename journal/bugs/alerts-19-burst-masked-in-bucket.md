# alerts-19: large keys hid the bursts of keys in their hash buckets

**Found by** the review of the alerts. Beside 150 lasting floods, about one burst in ten on an idle key fired nothing.

**Cause.** A rise was tested against the baseline of one of 1,024 buckets, and a burst is a small part of a flood's.

**Fix.** A key in a risen or busy bucket gets a copy of that bucket for itself, at a hit whose priority reaches a window's limit. A large key therefore leaves within about one limit's worth of packets. Limiting the allowed rise to the baseline plus the threshold was rejected by calculation: the flood's sampling noise alone exceeds the burst.

**Test.** `TestLargeKeysHideNoBurstOfAnother`. **Cost.** One more map lookup for each hit, and up to 1,024 further buckets for each rule. Beyond that many keys over the threshold on one edge, keys share buckets again.
