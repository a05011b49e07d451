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

Traffic that stops and an exporter that stops look the same until a counter sample is overdue, and a count must [never be silently short](../docs/guarantees.md#never-silently-short).

| Option | Result |
| --- | --- |
| A timeout of 60 s alone | Six epochs read as complete while short. |
| The timeout, and silent after one empty epoch if the exporter sent 50 datagrams in its last | The first version. It tested the last epoch with a datagram, which is the one cut short, so an exporter of 50 samples a second still left 4.2 epochs complete. The epoch of the stop was always complete, also in a network outage, whose gap showed only when datagrams returned. |
| Hold each summary until every exporter's next datagram proves that its sequence continued | Not built. It is exact, but one quiet exporter delays its edge by the counter interval, 20 to 30 s, so the fleet's newest answer would always be partial. |
| A Poisson test on the datagram rate | Not built. Agents flush in bursts, which that test reads as failure. |
| Silence beyond twice the longest recent gap, and long enough for 7 samples | Chosen. The first limit needs no model of the exporter. The second stops false alarms for a quiet one, whose few gaps say little. |

`TestSilenceDetectionRates` stops 100 simulated exporters of each rate at random times. The first version's figures come from the same datagrams.

| Samples a second | Complete epochs after the stop, first version | Now | Most samples that one lacks, first version | Now |
| --- | --- | --- | --- | --- |
| 0.03 | 5.2 | 5.2 | 0.3 | 0.3 |
| 0.1 | 5.4 | 4.9 | 1 | 1 |
| 0.3 | 5.7 | 2.2 | 3 | 3 |
| 1 | 5.9 | 0.8 | 10 | 10 |
| 3 | 5.9 | 0.4 | 30 | 16 |
| 10 | 6.0 | 0.12 | 100 | 21 |
| 50 | 4.2 | 0.09 | 500 | 32 |

There was 1 false alarm in 7,000 live epochs. Below 0.3 samples a second nothing can be detected sooner, but an empty epoch is then an ordinary outcome, which the upper bound of about 4 samples covers.

The epoch of the stop is degraded, not missing, so that its counts stay visible. Its loss assumes that the rate did not rise, as the loss of a datagram assumes that it was no larger than the others. A whole epoch of silence is missing.

A mistake on the way: the rate first included the samples of an exporter's first datagram, so one sample made a rate of one a second, and a false alarm 7 s later.

A later reading of the code found a second case: a silent exporter that restarts mid-epoch has no gap to measure what it missed. That epoch is now missing.

## Direction

An exporter that samples only on egress gave, under the default `direction: ingress`, complete answers of zero packets. Only a metric showed why. The input is now dead once 100 samples have been skipped and none has counted. With ten egress samples for each ingress one, that happens by chance at 1 start in 14,000, and ends with the first ingress sample.

## Byte layer

Exporters include the frame check sequence, and the other inputs do not. A live edge subtracts it, so that its counts merge with theirs. `analyze --sflow` keeps lengths as exported, so that it matches tshark, and names that layer in its answer.

## Arrival time of the first datagrams

The test of a stalled listener failed on a fresh machine: the 20 datagrams sent just after `Open` were counted in the next epoch. It passed wherever another socket already used timestamps. The kernel enables receive timestamps from a work queue, and with `SO_TIMESTAMPNS` it fills in the time of the read for a datagram that arrived before that. In a probe that sent one datagram straight after `setsockopt` and read it 50 ms later, 19 of 20 carried the read time. With `SO_TIMESTAMPING` the same 19 of 20 carried no timestamp and none carried a false one, so the listener uses that option and gives such a datagram the time of `Open`. Sleeping in `Open` was rejected: the work queue has no deadline.
