# K24: an edge that started in a flood had no key lists for two epochs

It was a known issue. Every prefix and port of the edge's region and of the fleet had wider bounds meanwhile.

The summary of a start's own epoch is missing, and so named no lists. The leader learned of the loss from the next summary, and its update then applied one epoch later still.

While the uplink budget binds, an edge whose summary is `started_mid_epoch`, or names no lists, now gets whole lists for the open epoch. They were chosen from earlier epochs, so the rounding stays unbiased. `TestEdgeThatStartsUnderTheUplinkBudgetHasListsInItsNextEpoch` has both kinds of start. It costs no further update.

## The epoch of a handover or of a declared start

That epoch is counted, and the leader learned of the start only from its summary. While the uplink budget binds, an edge that opens a stream now gets its last updates again, whole: those of the open epoch, and 250 ms later those of the next. A host that has just joined gets those of its region's first edge. Other summaries include the same lists, so coordinators know their content.

`TestEdgeThatStartsUnderTheUplinkBudgetGetsTheListsOfItsOwnEpoch` covers both with changing lists, and `TestEdgeThatRestartsUnderTheUplinkBudgetGetsItsLists` a restart against a coordinator. No handover in a flood was run on real processes. The leader cannot tell a restart from a reconnection, so each reconnection in a flood costs up to two whole lists of downlink, and all of them at most 32 MiB an epoch.

## Still open

- A start in a flood's first epoch or in an epoch's last half second, or under a leader that has yet to send that edge an update, still has no lists in that epoch.
- History keeps no lists, so a flood's 10-second steps are wider. No fix was tried: it needs a new format of history.
