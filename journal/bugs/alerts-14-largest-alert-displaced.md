# alerts-14: small keys displaced a rule's largest alert

**Found by** the review of the alerts, with 1,200 keys beside a flood that was 100 times larger.

**Cause.** A full rule gave up the alert with the oldest epoch, and every in-epoch alert is newer than a lasting one.

**Fix.** A live alert displaces a late one, or else the lowest one if its own rate is higher. A window counts with its edges' rates, since its own estimate is just over the threshold. A full rule has an error, because a smaller burst now fires nothing.

**Test.** `TestSmallerRisesDisplaceNoLargerAlert`. **Cost.** None.
