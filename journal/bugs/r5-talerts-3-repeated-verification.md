# talerts-3: a repeated verification passed a harmful rule by chance

- **Found by:** the tester of the changes to alerts and mitigation, with ExaBGP and BIRD.
- **How it showed:** 48 addresses were flooded in one region, and each had a resolver with 2% of its packets in another. In two runs of 200 s, 5 and 18 of them got a route that dropped the resolver's replies, and the number grew with time. A single victim got none.
- **Cause:** a batch of 24 rules leaves 333 samples for each, and an estimate under 0.5% passes. An unproved rule was drawn again every 20 s, and one pass was final.
- **Fix:** once a vector of a firing has matched too many packets, it passes only by its upper bound. A verification also has the 32,000 samples that a draw allows, instead of 16,000.
- **Test:** `TestRepeatedVerificationDoesNotProveAHarmfulRuleByChance`.
- **Result:** 1 and 0 routes in two runs, without growth. Without the resolvers, all 48 get theirs.
- **Cost:** a verification of over five selections has up to twice the samples. I did not time it.
- **Remaining:** the first verification, and a new leader's first, can still pass by its estimate. Requiring the bound there would refuse every idle victim. Selecting the baseline by the rule's protocol and ports would give far more samples of the matches; I did not build that.
