# sFlow

Later fixes replaced the rules below for [assumed load](bugs/K20-sflow-assumed-load.md), [`mtu`](bugs/inputs-7-sflow-short-segments.md) and [`analyze`](bugs/K24-analyze-sflow-doubles.md).

## Decoding

The plan was to call goflow2's `DecodeMessageVersion`. Reading v2.2.7 showed four problems:

- A sample or record that is longer than the remaining data ends the loop with no error: a short count.
- A sample of an unknown format, such as a vendor's, fails the whole datagram.
- An expanded flow sample allocates by its record count with no limit, so one small datagram can request about 100 GB.
- An error in a record that the edge does not need, such as a gateway record, fails the datagram.

So the edge walks the lists of samples and records itself, and calls `DecodeFlowRecord` only for the four records that describe the packet.

## Loss

A datagram's sequence number reveals a gap at the exporter's next datagram, but not how many samples it held. Each source's sample numbers would give the exact count, but only at that source's next sample, which may be many epochs later. The edge uses datagram numbers, and assumes that a lost datagram was as large as the largest recent one. A gap in sample numbers counts only beyond what such datagrams explain.

The first release reported loss as lost samples, whose packets a summary includes in its total. Guesses then entered `total` and the allocator's load: 1,906,000 packets for 188,000 when a link went quiet. It also added a socket's drop count to the gaps that the same drops caused.

| Option | Result |
| --- | --- |
| Keep lost samples, and leave them out of the total | The coverage code subtracts them from the total, so stored and new summaries would differ in meaning without a new flag. All lost samples would also weigh as the epoch's largest rate. |
| A new summary field for assumed loss | A format change that every reader, history and the shard protocol would have to follow. |
| Lost packets, with the sampling margin added at the edge | Chosen. That field was never in the total, so nothing else changes. Adding the margin linearly is wider than adding variances: 100 lost samples at 1 in 1,000 add 120,528 packets. |

Drops now count only beyond the gaps of the same epoch. An overflow at the very end of an epoch still widens two epochs, as either may have lost the datagrams.

## Pools and counters

hsflowd and Open vSwitch add the rate to `sample_pool` for each sample, so their pool shows nothing; hardware counts packets, so its pool differs from the samples by chance. Interface counters are independent of both, but arrive every 20 to 30 s, and agents read them late. One test serves both: an excess of 5 standard deviations plus a tolerance, in one interval or in a decaying sum, less the credit of intervals in which the counter lagged. A pool that runs 4 times ahead is found in the first epoch, and one that runs 40% ahead at 100 samples an epoch in the third. The tolerances, 3% and 10%, are judgements and were not measured on hardware.

Checking every interface that has counters was rejected: switches report all ports, whichever they sample, so most edges would be partial for good. Only sampled and listed interfaces are checked, or all of a device that has never been sampled. A device that has never stated a rate is partial even while its counters stand still, because nothing bounds the traffic that starts before the next counter sample.

## Offload

hsflowd states a buffer's length but not its segment size. Dividing by an MTU of 1,500 is right for the constructed case, and 6 times too high on a jumbo link, in a complete answer. So the default is a range, and the `mtu` setting makes it a count.

In Open vSwitch, the kernel's sample action decides once for a buffer; `ovs_dp_upcall` then calls `queue_gso_packets`, which segments it and queues each segment; and `dpif_sflow_received` writes one sample for each, at the configured rate. The estimate is unbiased, and the variance is too low by the segments per buffer. Runs of consecutive segments now multiply the epoch's sample weight. This was read from the source and tested with constructed datagrams, not with the kernel module.

Open vSwitch 3.1 with its userspace datapath, at 1 in 64 and with counters every 5 s, gave five whole epochs that were complete and within 5.2% of about 47,000 packets sent. Killed 2.1 s before an epoch's end, it left 37,632 counted and a loss of 11,588, for 46,850 sent.

The checks cost about 85 ns a sample: `BenchmarkRecord`, with 7 samples, went from 2.2 to 2.8 µs, as the minimum of 25 alternating runs on a busy machine.

## Which senders count

| Option | Result |
| --- | --- |
| Any sender, forgotten after 10 minutes | The first release. Any datagram changed counts, and a dead exporter's half of the traffic vanished from complete answers. |
| Require the list | Breaks every existing configuration without one. |
| Learn for one silence timeout, store, and refuse later senders | Chosen. Existing edges keep working. The cost is that a switch added later needs an operator's step, and that the first minute is open. |

Keying exporters by source address separates two switches with one default agent address, but counts twice behind two relays. Keying by agent address alone read their alternating numbers as 89 billion lost packets. A datagram is now matched by hash, then by uptime and sequence, and only then by source address.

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

A later reading of the code found a second case: a silent exporter that restarts mid-epoch has no gap to measure what it missed. That epoch is now partial.

The table's rule still left up to 2 s of a busy exporter out of a complete epoch, because a silence shorter than twice the flush interval proves nothing at the boundary. The edge now waits for the next datagram, but only while the verdict can change and for at most 2 s, which avoids the delay of the third option. The most samples that a complete epoch lacks fell from 16, 21 and 32 to 11, 9 and 0, at 3, 10 and 50 samples a second. A dead exporter among healthy ones is now assumed loss, where it used to discard their counts too.

## Direction

An exporter that samples only on egress gave, under the default `direction: ingress`, complete answers of zero packets. The first guard was per edge, so a second exporter or one flooded frame disabled it, and samples that named neither or both of their source's interfaces counted in either direction.

The guard is now per device and per port. Flagging every egress sample whose input port is not sampled was rejected, because it makes the usual case partial: an uplink that is sampled both ways. A sample of unknown direction goes to the upper bound only. Counting it would keep ingress-only LAGs complete without configuration, but would leave the lower bound twice too high where both directions are sampled; LACP records and the intersection of a member's interfaces resolve most LAGs instead.

## Byte layer

Exporters include the frame check sequence, and the other inputs do not. A live edge subtracts it, so that its counts merge with theirs. `analyze --sflow` keeps lengths as exported, so that it matches tshark, and names that layer in its answer.

## Arrival time of the first datagrams

The test of a stalled listener failed on a fresh machine: the 20 datagrams sent just after `Open` were counted in the next epoch. It passed wherever another socket already used timestamps. The kernel enables receive timestamps from a work queue, and with `SO_TIMESTAMPNS` it fills in the time of the read for a datagram that arrived before that. In a probe that sent one datagram straight after `setsockopt` and read it 50 ms later, 19 of 20 carried the read time. With `SO_TIMESTAMPING` the same 19 of 20 carried no timestamp and none carried a false one, so the listener uses that option and gives such a datagram the time of `Open`. Sleeping in `Open` was rejected: the work queue has no deadline.

## Unknown senders

Without a list, a sender after the first minute was only logged, so a new switch was uncounted in complete answers. Counting it lets anyone alter counts, and bounding it by its own samples lets anyone set the upper bounds. It now degrades the edge by the load of the known exporters, as a silent exporter of unknown load does. A list that omits its agent silences it.

## Both directions in `analyze`

Without `--direction`, every sample counts, so a packet that is sampled at both ends counts twice. Refusing such a file was built first, but a capture of a real switch has both ends of one path, and tshark's sum for it is the released result. The sum stays, and the lower bounds are halved.

## Proof of a direction

Any sample that was not known to be of the other direction marked its device and ports as sampled, for good. One flooded frame at the start so made an egress-only exporter read 0, complete, and so did a hairpin or a sample without an output. Only a sample that shows its direction now counts as proof. Requiring that it also names its port was rejected: the samples of a host's bond never do. An inference from a missing interface instead lapses once the source has been named only in the other direction.
