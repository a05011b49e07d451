# An interface that no summary names

**Trigger.** An edge is upgraded before its coordinators, against the documented order. Its samples then have interfaces, and its summaries do not. If an interface is idle from then on, nothing names it, and a pull of the earlier epochs finds only its value.

**The search did not end.** `readRecentInterfaces` went through every epoch down to the cutoff, which is 0 until a shard is as old as its retention. Each coordinator spent over a core on it. It now reads the stored epochs. This was found on real processes, and has no test: a query for an absent interface does not reach the search.

**The count was wrong.** On an older shard, `count -d interface+ttl` of that name gave 0 with the bounds [0, 0], complete, against 1,646 packets. `Selector.FindGroup` formats the value in place of the name, so the key did not match. A byte limit that removes a long list of interfaces from a summary has the same effect.

| Option | Result |
| --- | --- |
| Compare keys by value | Repairs a count, but a ranking would still split one interface into a named and an unnamed row. |
| **An epoch's samples have the field only if its summary names the values** | Chosen. The edge is `field_not_observed`, in pulls and in sample rows, as the manual says of an edge without interfaces. |
