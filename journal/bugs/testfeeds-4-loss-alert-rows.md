# testfeeds-4: the command line printed a loss alert as the rate of its key

**Found by** the review of the clients and connectors.

**Symptom.** A customer had 2,000 packets/s, and its edge lost 100,000 of unknown keys. `alerts list`, `history` and `show` printed the customer with a lower bound of 100,000, marked only as partial.

**Cause.** The JSON, Alertmanager's label and the page's table of rules marked loss alerts. The tables and CSV of the command line, and the page's history, never read `loss_edges`. The CSV forms lacked `late` too.

**Fix.** All three tables share one note, which names the loss and its edges. Both CSV forms end with `late` and `loss_edges`, and the page's history has the same badge as its rules.

**Test.** `TestEveryFormMarksTheRateOfALossAlert`, `TestHistoryMarksALossAlert` and [`loss_alert_reads_as_key_rate.py`](../process-tests.md).

`TestHistoryMarksALossAlert` was later seen to fail with the badge removed from the history's rows in `alerts.js`, and to pass with it.
