# tuplink-1: one lost SYN made an edge wait for relays that had stopped

The tester of the changes to the uplink found it. It came with the fix of testcore-1.

Both relays of 40 edges were killed half a second before a boundary, and one SYN in 20 to the coordinators was lost. The epoch was complete after 8.2 s and 12.6 s in two runs. It took 1.7 s with 069217c1, and 0.3 s without the loss. Nothing was lost, and the earlier answers were marked.

**Cause.** A direct dial that took 0.9 s counted as the end of an outage, so the edge tried its relays for 6 s more, although their ports were closed. In a large site, one such edge is enough to delay the epoch.

**Fix.** An edge waits only while some relay runs and closes its channel, as a relay without a stream to the coordinator does. The same run then took 1.7 s. `TestSlowDialDoesNotWaitForAStoppedRelay` shows it.

Waiting only after a dial that had timed out was the other option. It was not tried, because it would bring back the handshakes after an outage of a few seconds. So an edge still waits after one lost SYN if all its relays run, and only they are cut off.
