# core-4, core-5 and testoperator-8: members that look healthy

**Found by** the review of the core, and the second review of the operator's tools.

**Cause.** Heartbeats were the only sign of health. They need no disk, fit in small packets, and say nothing of the edges.

| ID | Symptom | Fix |
| --- | --- | --- |
| core-4 | A leader behind an MTU black hole kept leading, and stored nothing. | A heartbeat's response has the follower's last received entry. If followers that could elect a leader lack the next entry for 5 s, the leader steps down and does not campaign for 10 s. |
| core-4 | Edges could not reach the leader's ingest port. | Members report the edges that have sent a message in 15 s. A leader with under half a follower's count hands over at its second check, and closes its silent streams. A preferred leader needs half as many streams as the present one. |
| core-5 | `machine check b` passed while the disk of `a` was frozen. | A heartbeat has the leader's commit index. A member that has not applied it within 5 s is `lagging`. |
| testoperator-8 | In a shard of five with a dead learner, `machine check` allowed a restart that never ended. | The status names learners, and the check refuses while the shard has one and a member is down. |

**Rejected.**

- Stepping down when no follower's match index advances also fires when all disks are slow, which causes elections without end. Received entries tell the two apart.
- Without the pause in campaigning, the former leader wins again, since its log is the longest.
- The number of connected edges does not show an unreachable port: a dead stream lasts for 150 s.
- A read barrier in `Ready` would fix `machine check`, but the table of `status` would still show a follower.

**Tests.** `TestLeaderWhoseEntriesAreLostGivesWay`, `TestLeaderThatEdgesCannotReachGivesWay`, `TestFollowerWithAStalledDiskIsLagging`, `TestRestartNeedsEveryMemberBesideALearner`.

**Cost.** About 15 bytes in each heartbeat and response, and one clock reading for each message of an edge. The timeout of 5 s was too short for large entries on slow links: see testreplica-2.
