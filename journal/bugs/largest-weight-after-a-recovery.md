# The largest weight after a recovery

**Found by** the [repeat of the closing check](../final-checks.md#the-repeat-after-the-last-change) at 6d337208, in one of two runs. It is open, and has no test, because its trigger is unknown.

**Symptom.** A restored shard was activated under a second before a boundary. Three of its nine edges sampled the next epoch at 1 in 2^24, which is `allocator.MaxWeight`, and the others at about 1 in 7. Totals stayed exact and bounds valid, but that epoch has no keys of those edges. A key's upper bound is the total, also in any range of sample rows with that epoch. The export has no rows for those edge-epochs, and lists no gap.

**A guess, from the code and not tested.** `Controller.ChooseProbability` divides a load by the plan's `Allowance` while the plan is not current. These edges had far fewer than 2^24 packets, so either that allowance was far below one sample, or the load was the assumed peak of an edge without an estimate. The restored leader's first plans may have divided a budget that it did not know yet.
