# page-7: an alert's links opened the epoch before its burst

**Found by** the review of the web page, with `window: 5s` and a burst 2 s after a boundary. The key's link showed 0 packets/s.

**Cause.** The page and the link that Alertmanager gets took the epoch of `since`, which is the window's start.

**Fix.** An alert states `fired_epoch`, and both links use it.

**Tests.** `TestLinkOpensTheEpochInWhichAWindowFired`, `TestAlertOfAWindowShowsItsOwnRateAndLinksWithItsFilters`. **Cost.** None.
