# Sampling noise withholds a rule (open)

**Found by** the work on the alerts. `TestVerdictsAndBoundsMatchTrueShares` fails with `-seeds 12`, where it allows no miss.

**Cause.** With 100 seeds, 28 of 1,300 floods that only double the traffic get no rule, and none of 1,300 at 20 times. In most, the normal traffic seems to have risen too, so the rule seems to miss 8% of the rise. No printed rule of 2,572 is past a limit, and 38 of 3,800 runs miss a 95% bound. The failures are thus the error rate of the statistics, and err towards no rule.

**Tried.** Accepting a rule that matches 95% of the rise in all samples, the searched ones included, leaves 19 of the 28, and both failures of `-seeds 12`. It was not kept, since it also uses samples that chose the terms. Accepting every rule whose upper bound reaches 95% was rejected by calculation: a rule that matches only 90% already passes one time in four at this size.

**Changed.** The summary said "No rule exists", which those bounds do not prove. It now says that none is known, although the bounds allow one.

**Test.** `TestKnownBugSamplingNoiseWithholdsARule`.
