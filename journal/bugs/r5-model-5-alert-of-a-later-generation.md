# model-5: a lost alert kept firing after a recovery under a wrong clock

**Found by** the model, in the seed 603047, once it required that erased firings resolve.

**Symptom.** An alert stayed active after its flood and a restore, and would have for 24 hours.

**Cause.** A restored shard [resolves the alerts of earlier generations](restore-leaves-alert-firing.md). A generation is a date. An earlier recovery under a clock that was an hour ahead had the higher one, and no restored shard knew of it.

**Fix.** An alert of a later generation is lost too, if its `endsAt` shows no post since the search began, at least a minute before. A live sender posts every 30 s.

**Test.** `TestRestoreResolvesAnAlertOfALaterGenerationUnlessThatStillPosts`.

**A regression, and its fix.** With only that rule, a deposed shard that started while its successor was down resolved the successor's alerts. The tester of this change showed it on real processes. The later generation must now also be misdated: it is in the future, or the alert's last post precedes the shard's own generation. Neither holds for a true successor under right clocks. `TestRealAlertmanagerLosesOnlyTheAlertsOfAnEarlierGeneration` has its silent successor again, and fails without this.

**Cost.** A lost alert still stays for 24 hours if its sender's clock was ahead while it posted, and its generation's date has passed by the search.
