# K13: softflowd's first larger datagram was a false gap

Known from the tests of the previous release.

## Cause

softflowd states the count after a message's records. Its datagrams of 4, 4 and 5 records have exactly the numbers of a standard exporter that has lost one record, so [no reading of the numbers](../netflow-numberings.md) can decide.

## Fix

Its templates decide: 1024 and 2048 with ports, and 1025 and 2049 for ICMP. A new domain with those four starts with softflowd's numbering as the preferred one. The others remain candidates, so a release that follows the standard costs one false gap, and is then stored.

## Test and cost

`TestTemplatesOfSoftflowdSelectItsNumbering`, which also loses a datagram. Only a domain's first templates are compared.

## Open vSwitch

One of two runs of its NetFlow 5 then showed the same false gap. That version has no templates, but its first datagram states the index of its last record, which now selects the numbering (`TestFirstDatagramOfOpenVSwitchSelectsItsNumbering`). If the edge misses that datagram, or it has one record, one marked gap can remain.
