# rates-8: the verdict was `met` for a scope without samples

The tester of rates found it. A region whose only edge sampled 1 in 100,000 listed no key, and `checkScopes` checked only listed keys.

A scope with traffic and no listed key is now checked with a key that has all its traffic, which is what its bounds allow. It is `met` only if that total is within the floor's absolute error. `TestVerdictOfARegionWithoutSamples` has both cases. It costs no query.
