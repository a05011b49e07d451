# sFlow

## Decoding

The plan was to call goflow2's `DecodeMessageVersion`. Reading v2.2.7 showed four problems:

- A sample or record that is longer than the remaining data ends the loop with no error: a short count.
- A sample of an unknown format, such as a vendor's, fails the whole datagram.
- An expanded flow sample allocates by its record count with no limit, so one small datagram can request about 100 GB.
- An error in a record that the edge does not need, such as a gateway record, fails the datagram.

So the edge walks the lists of samples and records itself, and calls `DecodeFlowRecord` only for the four records that describe the packet.

## Loss

A datagram's sequence number reveals a gap at the exporter's next datagram, but not how many samples it held. Each source's sample numbers would give the exact count, but only at that source's next sample, which may be many epochs later. The edge uses datagram numbers, and assumes that a lost datagram was as large as the largest seen.

Upstream loss is reported as lost samples, not lost packets. One hundred lost samples at 1 in 1,000 stand for 100,000 packets give or take 10,000, and only lost samples carry that variance into the upper bound.

A socket overflow usually appears twice, as a drop count and as a gap. Both are added: the bound is wider than necessary, but drops at the end of an epoch are counted in that epoch.

## Duplicates and restarts

Dropping every sequence number already seen would silently discard the first datagrams of an exporter that restarts twice in a short time. Uptime does not separate the cases either, because it wraps and runs backward for late datagrams too. The tracker keeps a hash of each of the last 64 datagrams: the same number with the same hash is a duplicate, and with another hash a restart.

## Silence

Traffic that stops and an exporter that stops look the same until a counter sample is overdue. A timeout alone would leave up to six epochs short, so an exporter that sent 50 datagrams in one epoch is silent after one empty epoch. The epoch in which it stopped is still counted as complete; that limit is in docs/inputs.md.

A later reading of the code found a second case: a silent exporter that restarts mid-epoch has no gap to measure what it missed. That epoch is now missing.

## Byte layer

Exporters include the frame check sequence, and the other inputs do not. A live edge subtracts it, so that its counts merge with theirs. `analyze --sflow` keeps lengths as exported, so that it matches tshark, and names that layer in its answer.

## Arrival time of the first datagrams

The test of a stalled listener failed on a fresh machine: the 20 datagrams sent just after `Open` were counted in the next epoch. It passed wherever another socket already used timestamps. The kernel enables receive timestamps from a work queue, and with `SO_TIMESTAMPNS` it fills in the time of the read for a datagram that arrived before that. In a probe that sent one datagram straight after `setsockopt` and read it 50 ms later, 19 of 20 carried the read time. With `SO_TIMESTAMPING` the same 19 of 20 carried no timestamp and none carried a false one, so the listener uses that option and gives such a datagram the time of `Open`. Sleeping in `Open` was rejected: the work queue has no deadline.
