# uclients-4, 6 and 7: negative bytes, a region's bill of flows, and a mistyped interface

The tester of the clients and connectors found all three.

| ID | How it showed | Cause | Fix and test |
| --- | --- | --- | --- |
| uclients-4 | `export samples` of a NetFlow edge of flows had a negative `byte_weight`, and exit code 0. 069217c1 was right. | This round's export clears the unobserved fields. A row's bytes follow from its `packet_length`, which flows do not observe. | The cleared length moves into the row's extra bytes. `TestExportHasNoValueOfAnUnobservedField` now also clears that field, and checks the bytes. |
| uclients-6 | After an edge of flows had changed its region, the former region's bill was complete by wire time, with an upper bound of 200 for 1,000,200 packets. | Flows count in the region of their export. [inputs-23](r5-inputs-23-wire-time-across-a-map.md) had fixed that only for customer maps. | A bill of a part of the fleet has `time_basis: export` if one of its edges changes its region before the delay has passed. `TestBillOfARegionThatAnEdgeHasLeftIsByExportTime`. |
| uclients-7 | `analyze` gave an exact 0 for a mistyped interface. | It does not use the coordinator's resolver, and had no check of its own. | It refuses an interface without a packet. `TestInterfaceThatTheCaptureLacksIsRefused`. |

Widening the region's bounds by the moved edge's next flows would keep the wire time. It was not built: it needs a count for each moved edge, and the bill by export time is exact for what it states.

The tester also noted that `analyze` refuses a list of interfaces and a CIDR as the key of an address. Both give a clear error, and stay.

**Cost.** A query of a part of a layer of flows reads the records of each of its edges once. Other layers are unaffected.
