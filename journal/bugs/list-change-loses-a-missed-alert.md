# A change of `alertmanagers` cancelled the duplicate that one of them was owed

The leader keeps the firings that it has delivered by the index in `alertmanagers`. Readers checked that the last attempt with an index was for today's address, but `DeliverTo` copied the previous attempt's set into the next one without that check.

Steps: list A and B, stop B, and let a flood fire. Remove A, or swap the two, while B is still down. B's first failed attempt inherits A's set, `MissedIDs` drops the flood, and B is never notified of it.

`findDelivery` now returns an attempt only for the same address, and all three callers use it. Test: `TestChangeOfTheListKeepsWhatAnAlertmanagerHasMissed`.

`MissedIDs` is keyed by the URL, so a corrected URL is a new Alertmanager, which gets no earlier duplicates. Nothing shows that two URLs are one server. If it is the only Alertmanager, the firing is in `UnsentIDs`, and is repeated.
