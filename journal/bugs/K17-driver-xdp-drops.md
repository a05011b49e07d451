# K17: without `xdp_drop_map`, some drivers hid a whole flood

Known from the manual. The edge learns of XDP's drops from the interface's counters, and some drivers, such as TAP's, leave them out. The answer was a complete 0.

## Fix

At each boundary, an edge without `xdp_drop_map` looks for a program in driver mode. If there is one:

| The driver | The epoch |
| --- | --- |
| Is known to count the packets as received | Is compared with the interface's counters, as before. |
| Has `ethtool -S` counters of XDP's verdicts | Has their growth as loss, so it is complete while nothing is dropped. |
| Has neither | Is missing with `dead_input`, since the drops have no bound. The log names the remedy. |

Making every epoch with an XDP program missing would have been simpler, and would have blinded hosts whose program passes everything. TAP's `rx_dropped` was no use: it also counts packets that the edge's program has seen.

Only veth and TAP were available, so the list of drivers and the names of other drivers' counters were not run. A program that is attached and removed between two boundaries is still missed. With `xdp_drop_map`, the edge takes the operator's word that every drop makes the tail call.

Neither has a fix on a driver without a counter. The drop leaves no trace, and the kernel sends no notification when a program is attached through a link, so polling only shortens the first window. Whether a program makes the tail call for every drop is a property of its code, which only `CAP_SYS_ADMIN` may read. Treating every program as unproved would make the documented set-up missing for good. `TestLimitDriverHidesDropsOfBriefOrBypassingProgram` shows both on a TAP device.

## Tests and cost

`TestEpochsAreMissingWhileDriverHidesXDPDrops` and `TestReportsXDPDropsFromDriverStatistics`. A physical interface costs one netlink query at each boundary. A host whose driver has neither kind of counter is missing until its program makes the tail call.

What stays is inherent, and is now under "Limits of live capture" in `docs/inputs.md`.
