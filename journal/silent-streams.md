# The bound of a silent exporter

## Problem

The loss of a silent sFlow agent or NetFlow domain was its mean load of the last minute. A flood that cuts off its own exporter broke that bound by a factor of 18 (inputs-17).

## Options

None of these was measured on real traffic; the choice rests on what each does to an ordinary cluster.

| Option | Consequence |
| --- | --- |
| The recent peak | It misses a flood that begins with the outage. |
| An open upper bound | The counts stay, but every key of every fleet answer and bill gets a useless bound. |
| The line rate of the agent's ports, from `ifSpeed` | It is a proof, and as useless: 48 ports of 25 Gbit/s allow 1.8 billion packets a second. NetFlow states no speed. |
| Missing from the first overdue silence | A link that becomes idle looks the same, so an edge with many bursty agents would often drop all its counts. |
| Missing once the heartbeat is overdue | Built, and replaced. One dead switch dropped the counts of all others, an idle one with a heartbeat that was learned too short did the same, and the first epochs still assumed the earlier load. |
| Degraded, with a reason that states that no upper bound holds | Built, and changed before it landed. Programs rely on the bounds of covered edges. |
| Missing in answers, with its counts stored and added | Chosen. |

A summary has the flag `IsLossUnbounded`. Stores, history, sample rows and shards treat it as one more reason of a degraded edge, so no path that adds counts has changed. `coverage.Decide` alone moves the edge to `missing`. A range has always listed an edge as missing and added its other epochs, so the consumers of an answer already allowed for counts of a missing edge. Two did not: the standing queries of alerts, and the check of corrected dates.

The silent exporter's earlier load only estimates the share of traffic, as that of a missing edge does. It is in no bound, so a dead switch no longer widens every key, nor holds every alert below its load. Setting `load_unknown` instead would have failed `--min-coverage` for a month after each restart of an edge whose exporters start late.

The heartbeat now decides only when the epochs in which a quiet stream passed for idle get `late_evidence`: after `silence_timeout` and two missed heartbeats.

## Cost

A busy link that becomes idle makes its edge missing until its next datagram, where it was degraded. That withholds new Flowspec routes for as long. `max_packet_rate` keeps the edge covered, under a proved bound.

A list of loads, as in `status`, takes such an edge for degraded. An answer from sample rows has `load_unknown`, since rows store no estimate outside their bounds. Until the cluster has feature version 5, the edge is missing with `dead_input`, without its counts.
