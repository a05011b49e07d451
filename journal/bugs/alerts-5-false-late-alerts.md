# alerts-5 and alerts-12: a key whose alert was firing also fired a late one

**Found by** the review of the alerts, with a change of leader during pulses, and with a pause of the coordinators during a flood.

**Cause.** A rise over 30 s old was late unless an alert had its epoch or a later one. Under pulses an alert kept the epoch and the rates of its first window, and during an outage no alert advances.

**Fix.** A live alert that fires has notified of every earlier rise. A later pulse replaces an alert's window once that window's epoch has been evaluated. Replacing it at once would keep a lasting flood from getting its first epoch's rates and evidence.

**Tests.** `TestPulsesRenewTheirAlertAndFireNoLateOne`, `TestRiseDuringAnOutageIsNotLateWhileItsAlertFires`. **Cost.** None.
