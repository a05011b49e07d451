# inputs-12: every segment had the TCP flags of its buffer

Found by the review of the inputs, with a packet socket on the wire as the reference.

## How it showed

A server with TSO sent 3,995 `ack` and 205 `psh|ack` packets. The complete answer had 0 and 4,170. FIN and CWR were multiplied in the same way, also for alert rules and evidence.

## Cause

The eBPF program copies the headers once for each buffer, and the consumer gave them to every sampled segment. `tcp_gso_segment` leaves FIN and PSH on the last segment only, and CWR on the first.

## Fix

`Header.SelectSegment` derives a segment's flags. A sample already told the last segment apart, and its unused top bit now tells whether the first is among the sampled ones. For that, an epoch draws its first gap at once instead of at the first packet's end.

My first version set the bit for a sampled first segment of a buffer. That could not tell a plain packet with CWR from a buffer of which only the last segment was sampled.

Accurate ECN keeps CWR on all segments, and the program cannot read the buffer's `gso_type`. The flag AE shows it, except while that counter is 2 or 3; the later segments then lack `cwr`.

## Test and cost

`TestSegmentsHaveTheirOwnTCPFlags`, exact and sampled. The program adds a comparison and a store for each offloaded buffer, and the consumer a few instructions for each sample.
