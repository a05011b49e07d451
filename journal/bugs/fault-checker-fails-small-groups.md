# The fault checker failed small groups of intervals by chance

**Found by** a run of the fault tests before an unrelated fix.

**Symptom.** `TestRollingUpgrade/2b44958` failed once with "2 of 4 series intervals of ingress held". That run's logs were not kept, so its two intervals were not examined.

**Cause.** The checker failed a group at 4 standard deviations below 95%, and claimed a false alarm rate under 0.001. That approximation needs large groups, and a run checked only 2 to 8 points of pulled series. The true rate is 0.014 for a group of 4, and 0.05 for a group of 1.

The product was the first suspect. With every distinct point checked, 615 of 622 intervals held in six runs. In the failed test's own group, 289 of 295 did.

**Fix.** A group of series also needs an exact binomial probability under 0.001 to fail. Alone, that would let a small group have one more miss, so series get ten times the budget for true counts.

The first version applied this to every group. The review that checked it showed that groups of 1 or 2 could then never fail, so the other groups have their former check again. That review's mutation, which multiplies pulled bounds by 1.2, is caught for series in both directions; the former check would have caught one.

**Test.** No test checks the checker's false alarm rate. The rates above are calculated.
