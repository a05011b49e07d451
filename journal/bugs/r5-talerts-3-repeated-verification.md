# talerts-3: a repeated verification passed a harmful rule by chance

- **Found by:** the tester of the changes to alerts and mitigation, with ExaBGP and BIRD.
- **How it showed:** 48 addresses were flooded in one region, and each had a resolver with 2% of its packets in another. In two runs of 200 s, 5 and 18 of them got a route that dropped the resolver's replies, and the number grew with time. A single victim got none.
- **Cause:** a batch of 24 rules leaves 333 samples for each, and an estimate under 0.5% passes. An unproved rule was drawn again every 20 s, and one pass was final.
- **Fix:** once a vector of a firing has matched too many packets, it passes only by its upper bound. A verification also has the 32,000 samples that a draw allows, instead of 16,000.
- **Test:** `TestRepeatedVerificationDoesNotProveAHarmfulRuleByChance`.
- **Result:** 1 and 0 routes in two runs, without growth. Without the resolvers, all 48 get theirs.
- **Cost:** a verification of over five selections has up to twice the samples. I did not time it.

## The first verification

That one, and a new leader's first, could still pass by its estimate. Requiring the bound there would refuse every idle victim.

- **Fix:** each term has its own selection of the baseline, by its protocol, ports and flags. That has few packets, so the draw returns nearly every sample that the edges have of them, whatever the size of the batch. The selection of all packets gives only the totals.
- **Test:** `TestFirstVerificationOfALargeBatchProvesNoHarmfulRule`. Without the fix, 2 of its 240 rules pass. The script gave no route in one run.
- **Cost:** one more selection for each term and destination.
- **Limit:** a service of which the edges themselves have no sample in the baseline is not seen. The signature then states that the samples cannot prove the 1%.
