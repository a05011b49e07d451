# testconnect-9: an sFlow host's packet lengths were invented

Found by the review of the connectors, with constructed datagrams.

## How it showed

A host with `mtu: 1500` exported buffers of 40 QUIC datagrams. A complete count by `packet_length` had a lower bound of 23.6 million for 1,514 bytes, which no packet had, and an upper bound of 6.1 million for the 32 million of 1,242.

## Cause and fix

The edge gives each segment the length that `mtu` implies. The [ambiguity](ambiguity-without-loss.md) covers only the further packets, and since it no longer degrades the edge, nothing marked those keys. In an epoch with a buffer whose segment size is neither shown nor configured, the edge now states `packet_length` as unobserved.

Widening only that field's bounds would keep the edge's other samples. It needs a mark on each stored sample, and the short record has no free bit.

## Test and cost

`TestPacketLengthIsUnobservedIfSegmentSizeIsUnknown` and [`sflow_segment_lengths.py`](../process-tests.md). Unless `min_mtu` equals `mtu`, such an edge is `field_not_observed` for `packet_length` in most epochs, also in alert rules, and a signature that includes it has no length.
