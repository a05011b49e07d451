# alerts-3 and alerts-12: resolved alerts beyond 1,000 were forgotten too early

**Found by** the review of the alerts. Of 1,400 alerts that cleared while Alertmanager was unreachable, 400 stayed active there. With a reachable one, a change of leader fired 400 false late alerts.

**Cause.** The limit of 1,000 resolved alerts applied after a failed delivery too, and a resolved alert was the only record that a key had been notified.

**Fix.** While a delivery fails, the 7,400 resolutions that began first are kept too, which includes all that an Alertmanager can have as firing. A dropped alert leaves its last epoch in `notified_epochs` for 30 minutes. Each resolution is now dropped by itself once it was sent; before, none was while any alert changed.

**Test.** `TestMassResolutionIsDeliveredAfterAnOutageAndNotNotifiedAgain`. **Cost.** Up to 7,400 further alerts in the state during a failure, and up to 25,600 keys.
