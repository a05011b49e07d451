# testfeeds-1: a flood that ended while Alertmanager was unreachable notified nobody

**Found by** the review of the feeds, with Alertmanager 0.25 down for 45 s. The webhook got nothing, and no error remained.

**Cause.** A delivery posts only the newest state, and Alertmanager never notifies of an alert that it first receives as resolved. [Late alerts](../late-alerts.md) covered that for the other outages only.

**Fix.** The replicated state lists the firings that no Alertmanager has received. One that ends in that list fires a late alert, with the rates at which it had fired. The 10 minutes of any late alert now start with its first delivery, for which it waits up to 24 hours. A firing that was displaced, or whose rule has changed, is not repeated.

Withholding the resolution instead was rejected on paper: the alert would read as a flood that goes on, and would hide the key's next one.

**Tests.** `TestFloodThatEndsWhileAlertmanagerIsDownIsNotifiedLate`, `TestFiringThatOneAlertmanagerHasReceivedIsNotRepeated`, and [`flood_in_delivery_outage.py`](../process-tests.md). The scripted cluster of the unit tests replaced its leader right after each delivery. It now lets the leader store the outcome first.

**Cost.** One more write of the state after a firing. If the leader fails within a second of a first delivery, and the flood ends before the next leader's, it is notified twice. Repeating only after a failed delivery would avoid that, and lose the firing of a leader that fails before its delivery. A receiver behind only one of several Alertmanagers still misses a flood that another has received.

**Several Alertmanagers,** fixed later. When a firing leaves `UnsentIDs`, `MissedIDs` lists it for each Alertmanager that lacks it. Once it has ended, that one's delivery adds a late alert with the label `duplicate_of`, which is posted once and ends by itself after 10 minutes. `TestAlertmanagerThatMissedAFloodGetsOneDuplicate` covers two changes of leader.

| Option, on paper | Why not |
| --- | --- |
| A firing is unsent until every Alertmanager has it | While one is down, the others would get a late alert for every flood, firing for up to 24 hours. |
| Read `/api/v2/status` to find the members of one cluster | A guess, and the one that matters is down. |
| A setting that declares a cluster | One route on the label does the same, in Alertmanager's own file. |

The cost is a second notification in a cluster of Alertmanagers after a member's outage, unless that route exists.
