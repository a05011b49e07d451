# K24: an edge that started in a flood had no key lists for two epochs

It was a known issue. Every prefix and port of the edge's region and of the fleet had wider bounds meanwhile.

The summary of a start's own epoch is missing, and so named no lists. The leader learned of the loss from the next summary, and its update then applied one epoch later still.

While the uplink budget binds, an edge whose summary is `started_mid_epoch`, or names no lists, now gets whole lists for the open epoch. They were chosen from earlier epochs, so the rounding stays unbiased. `TestEdgeThatStartsUnderTheUplinkBudgetHasListsInItsNextEpoch` has both kinds of start. It costs no further update.

Still open: the epoch of a handover or of a declared start has no lists, and history keeps none. If a list changes in the very epoch, no other summary includes its content yet, and the new edge's keys still count as unlisted.
