# alerts-13: a burst hid the next flood from a rule with `window` and `for`

**Found by** the review of the alerts. After 2 s at 20 times the threshold, 8 s at 3 times it in the next epoch fired nothing.

**Cause.** The burst's mean became the edge's baseline, so the flood was no rise. Without `for`, that mean fires the alert by itself.

**Fix.** With a hold, a rise that has ended keeps the old baseline. That alone failed when a smaller rise outlasted the hold around the burst, so a baseline now stops just under the threshold until a rise over it has been held.

**Test.** `TestFloodAfterALargerBurstIsHeld`. **Cost.** A lasting flood is reported for one more hold and epoch.
