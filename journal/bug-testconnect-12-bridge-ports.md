# testconnect-12: a bridge's audit omitted ports that joined or left

Found by the tester of the connectors.

## How it showed

A new port of a captured bridge received 3,000 frames early in an epoch. If the bridge forwarded them, the answer was a complete 0. If the host received them, a healthy bridge had an excess of 3,000.

## Cause and fix

A port's first reading, up to 7 s after it had joined, was its baseline, and what it counted after its last reading was forgotten. A bridge now keeps the counters of every device, by index. A port counts from the reading before it joined, or from 0 if it is new, until the reading after it has left.

A deleted port has no such reading. The counters then prove no excess in that interval. My first version found deleted ports by comparing two readings, and missed a port that came and went between them. The edge now counts the kernel's announcements of removed ports.

A later pass took a deleted port's last counters from the kernel's announcement. That is exact for a TAP device, for a port that moves to another namespace, and on egress. It also found that a port which joined and left between two readings did not count at all.

## What stays

The frames that a deleted veth received and the bridge forwarded, after its last reading, are in no bound. A veth's received packets are its peer's sent ones, and the peer is gone by then: a port with 500 announced 0.

| Option | Why not |
| --- | --- |
| Mark every epoch with a deletion | Each host of containers would be partial. |
| Read the peer's announcement | It is in the container's namespace. Listening there needs `CAP_NET_BROADCAST`, and the ID of a namespace that is being destroyed is gone first. |
| Bound the loss by the other ports' sent packets | They include a copy of each of the host's broadcasts, which no counter separates. Only a port that sends more than the whole host proves anything, so the script would pass and a busy host would keep the bug. |

Capturing the ports avoids it.

## Test and cost

`TestAuditFollowsPortsThatJoinAndLeave`, `TestAuditIncludesLastFramesOfDeletedTAP` and `test/finds/inputs/bridge_port_changes.py`. `TestKnownBugLossOmitsLastFramesOfDeletedPort` shows the open part. A device that carries other traffic just before it joins, or just after it leaves, adds that to one epoch's loss. The first interval after an upgrade is not compared.
