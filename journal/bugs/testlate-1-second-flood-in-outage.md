# testlate-1: a flood in an outage of Alertmanager notified nobody if its key had a delivered late alert

**Found by** the review of the late alerts, as a missed case of [testfeeds-1](testfeeds-1-flood-in-delivery-outage.md). After an outage of 11 minutes, the webhook got only a resolution.

**Cause.** The second flood renewed the key's late alert, which still counted as delivered, and so ended after 10 minutes.

**Fix.** A renewal marks the alert as undelivered, and only a delivery of that renewal clears the mark. The ID does not change in a renewal, so the last successful post would otherwise count while the next one hangs.

That alone was rejected on paper: Alertmanager keeps its notification log across a restart, and does not notify again of labels that it has notified as firing. A repeated firing therefore gets the label `repeat_of` if its key has another late alert. The further floods of that outage renew the one that waits, so a flapping key has one alert.

**Tests.** `TestFloodsInAnOutageGetOneAlertBesideADeliveredLateOne`, `TestLateAlertThatIsRenewedInAnOutageAwaitsItsDelivery`, and [`second_flood_in_outage.py`](../process-tests.md).

**Cost.** A new label, and one more write of the state after a renewal. A late epoch still only renews its key's late alert, with or without an outage.
