# alerts-7: an Alertmanager that did not reply delayed the others by up to 3 s

**Found by** the review of the alerts.

**Cause.** One delivery ran at a time, and waited for every URL.

**Fix.** Each position in `alertmanagers` has its own loop and its own last outcome.

**Tests.** `TestAlertmanagerThatDoesNotReplyDelaysNoOther` still passed with the loops joined into one, so `TestDeliveriesContinueWhileOneAlertmanagerHangs` runs a coordinator, and fails then.

**Cost.** The body is encoded once for each Alertmanager.
