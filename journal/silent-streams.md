# The bound of a silent exporter

## Problem

The loss of a silent sFlow agent or NetFlow domain was its mean load of the last minute. A flood that cuts off its own exporter broke that bound by a factor of 18 (inputs-17).

## Options

None of these was measured on real traffic; the choice rests on what each does to an ordinary cluster.

| Option | Consequence |
| --- | --- |
| The recent peak | It misses a flood that begins with the outage. |
| An open upper bound | The counts stay, but every key of every fleet answer and bill gets a useless bound. |
| Missing from the first overdue silence | A link that becomes idle looks the same, so an edge with many bursty agents would often drop all its counts. |
| Missing once the heartbeat is overdue, unless a limit is declared | Chosen. |

Counter samples and templates are sent without traffic, so two missed ones tell a dead stream from an idle one. Before that, the epoch is degraded with the earlier load. Once the stream is dead, or its next datagram shows a gap or a restart, those epochs get `late_evidence`, which states that no bound holds.

## Cost

One dead switch makes its edge missing, with the counts of all other switches, where it was degraded. `max_packet_rate`, which flows already had, now applies to sFlow and to packets too, and keeps those counts under a proved bound.
