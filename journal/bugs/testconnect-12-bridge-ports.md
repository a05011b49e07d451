# testconnect-12: a bridge's audit omitted ports that joined or left

Found by the review of the connectors.

## How it showed

A new port of a captured bridge received 3,000 frames early in an epoch. If the bridge forwarded them, the answer was a complete 0. If the host received them, a healthy bridge had an excess of 3,000.

## Cause and fix

A port's first reading, up to 7 s after it had joined, was its baseline, and what it counted after its last reading was forgotten. A bridge now keeps the counters of every device, by index. A port counts from the reading before it joined, or from 0 if it is new, until the reading after it has left.

A deleted port has no such reading. The counters then prove no excess in that interval. My first version found deleted ports by comparing two readings, and missed a port that came and went between them. The edge now counts the kernel's announcements of removed ports.

A later pass took a deleted port's last counters from the kernel's announcement. That is exact for a TAP device, for a port that moves to another namespace, and on egress. It also found that a port which joined and left between two readings did not count at all.

## A veth whose peer is in the same namespace

A veth's received packets are its peer's sent ones, and the peer is detached before the announcement: a port with 500 announced 0. I had assumed that the peer is always in the container's namespace. By its source, Docker first moves it back to the host. The edge now pairs the ends that are both in its namespace, and adds the peer's announced sent packets. Docker itself was not run; the script repeats its steps.

Reading the counters every millisecond during 60 deletions showed two races, each of which made a port's lifetime packets one epoch's loss:

| Race | Before | Fix | After |
| --- | --- | --- | --- |
| The dump of the links waits for a deletion, whose announcement is read only in the next reading. The port then counts as a new one. The earlier pass had this fault for TAP devices. | 20 of 60 | Read the announcements again after the dump. | 0 of 60 |
| A reading sees a veth that is detached and still listed, and takes 0 for its baseline. The pairing would have added this fault. | 2 of 60 | Add no final counters after a decrease. That interval is not compared, as before. | 0 of 240 |

## What stays

If the peer is deleted in another namespace, the frames that a veth received and the bridge forwarded, after its last reading, are in no bound.

| Option | Why not |
| --- | --- |
| Mark every epoch with a deletion | Each host of containers would be partial. |
| Read the peer's announcement | It is in the container's namespace. Listening there needs `CAP_NET_BROADCAST`, and the ID of a namespace that is being destroyed is gone first. |
| Bound the loss by the other ports' sent packets | They include a copy of each of the host's broadcasts, which no counter separates. Only a port that sends more than the whole host proves anything, so the script would pass and a busy host would keep the bug. |

Capturing the ports avoids it.

## Test and cost

`TestAuditFollowsPortsThatJoinAndLeave`, `TestAuditIncludesLastFramesOfDeletedTAP`, `TestAuditIncludesLastFramesOfVethWhosePeerHasReturned`, `TestAuditIncludesLastFramesOfVethThatPrecedesTheEdge`, `TestAuditCountsPortThatIsDeletedDuringAReadingOnce`, `TestAuditTakesNoBaselineFromVethThatIsBeingDeleted` and [`bridge_port_changes.py`](../process-tests.md), with `--no-deletion` or `--return-peer`. `TestKnownBugLossOmitsLastFramesOfDeletedPort` shows the open part. A device that carries other traffic just before it joins, or just after it leaves, adds that to one epoch's loss. The first interval after an upgrade is not compared.

## Fixed later: the deletion is marked

An epoch in which a veth port is deleted without its peer's counters now has a loss, on ingress. Refusing such a bridge was rejected, since `cni0` and `docker0` have no uplink port to name instead. A missing epoch would discard the bridge's counts whenever a container ends.

The other ports' sent packets prove nothing, as the table says, but they do bound what was forwarded, and the mark no longer depends on them. I expected that bound to hold every frame of the test. It gave 1 for 1,000, because the bridge dropped those frames instead of forwarding them. No counter has those, so they are a documented limit of a marked epoch.

`TestLossHoldsLastFramesOfVethWithPeerInAnotherNamespace` and `TestDeletedVethMarksOnlyItsEpoch` replace the expected failure.
