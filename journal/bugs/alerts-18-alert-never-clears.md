# alerts-18: an alert never cleared under coarse sampling

**Found by** the review of the alerts. With sFlow at 1 in 8,192, the upper bound of an absent key was 236 Mbit/s, over a threshold of 200.

**Cause.** Only one epoch's bound could clear an alert.

**Fix.** Consecutive epochs whose estimate, loss and missing rates are under half of `clear_below` give a bound on their mean, with their margins added in quadrature. An error alone was the suggestion, but would still hide the key's next flood. The rule has one while clearing takes over a minute.

**Test.** `TestAlertClearsOnTheBoundOfSeveralCoarseEpochs`. **Cost.** None for a rule whose single epochs suffice.
