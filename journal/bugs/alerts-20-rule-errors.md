# alerts-20: a filter on a dropped customer showed no error, and any bad request resolved alerts

**Found by** the review of the alerts. The second was a lead, which a unit test showed.

**Cause.** The unknown customer was reported only with a result, and a rule without a key had none. Every bad request, as from a leader without the ASN database, was taken for a removed scope.

**Fix.** Such a filter yields one unknown result. Only the error for an empty scope resolves alerts.

**Tests.** `TestFilterOfADroppedCustomerIsAnErrorWithoutAKey`, `TestAlertOfARemovedScopeResolves`. **Cost.** None.
