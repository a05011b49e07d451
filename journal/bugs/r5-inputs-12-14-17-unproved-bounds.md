# inputs-12, 14, 17: bounds that assumed an unchanged load

Found by the tester of inputs.

## How it showed

The bound of 20 lost NetFlow 9 datagrams was 5% of their packets (12). A new data directory forgot a stopped line card (14). The bound of a silent agent or domain missed the flood that had cut it off (17).

## Cause

A lost datagram was taken to be as large as the largest recent one, and a silent stream to have its mean load. The shard's copy of the exporters had no domains.

## Fix

A lost datagram holds the most records of the shortest template that fit 1,472 bytes, or the exporter's largest datagram. The shard's copy has the expected domains, up to 12,000. A [dead stream](../silent-streams.md) makes the edge missing unless `max_packet_rate` bounds it. sFlow needs no larger datagram bound, since its sample numbers give the exact loss.

## Tests and cost

`TestLostDatagramOfNetFlow9MayBeFull`, `TestNewDataDirectoryExpectsTheShardsDomains`, `TestDeadDomainIsMissingOnceItsTemplatesAreOverdue` and `TestDeadAgentHasOnlyADeclaredBound`. The bound of a lost datagram of one record is 39 times as wide with the tests' template.

A [second fix](r5-inputs-17-silent-exporter-drops-the-others.md) has replaced the rule for dead streams, and its two tests.
