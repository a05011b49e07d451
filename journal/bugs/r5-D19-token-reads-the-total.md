# D19: a token's upper bound could be the fleet's total

**Found by** the review of the documented limits.

**Cause.** No count exceeds the total of its scope, so every upper bound was limited to that.

**Fix.** The bounds of a customer's token omit that limit.

**Test.** `TestUpperBoundOfACustomerTokenIsNotTheTotal`.

**Not fixed.** The width of an interval shows the sampling rate, and so roughly the fleet's load. An unbiased estimate of few samples is a multiple of that rate, so wider bounds alone would not hide it. An upper bound also includes the counted loss of the edges, which it needs in order to hold.
