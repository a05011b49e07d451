# An export of sample rows invented the values of unobserved fields

**Found by** the tester of the clients and connectors.

**How it showed.** Every row of an embedded edge without transport fields had protocol 0, source port 0 and TTL 0. The coverage file was empty, so a sum for `udp` was silently short.

**Cause.** An input stores any value in a field that it does not observe, and only the section's `ObservedFields` says so. The export checked that for its filter's fields, and wrote every column.

**Fix.** The selection lists the times in which each edge lacks fields. The shard clears those columns, and the coverage file has a row with `field_not_observed` and the fields' names. A shard of an earlier release sends the old values until it is upgraded.

**Why the export is not partial for it.** NetFlow 5 has no TTL, and many edges have no interfaces. Every export of such a fleet would exit with 3, although each weight is there.

**Cost.** A binary search for each exported row. The coverage file of a complete export can have rows with an edge.

**Test.** `TestExportHasNoValueOfAnUnobservedField`. `TestDuckDBReadsAnExport` expected an empty coverage file, and now expects the two rows of its edges without interfaces.
