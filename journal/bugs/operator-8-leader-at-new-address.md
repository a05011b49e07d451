# operator-8: edges never find a leader at a new address

**Found by** the review of the operator's tools.

**Symptom.** A machine was replaced at a new address while an edge was stopped, and became the leader. The edge held streams to both followers and never reported again. A restore onto a new address did the same to every edge.

**Cause.** Only a leader sent addresses, and the edge took them only from its leader.

**Fix.** A follower sends the addresses when a stream opens and when they change. The edge also dials what the coordinators at its configured addresses have announced. Announcements are not transitive, or the members of a former shard would keep each other's links open. The addresses now come from the Raft membership: the catalog's copy changes only through the first shard, so with that shard down even a leader sent the old list.

The second review of the operator's tools found the same cause after a restore (testoperator-1): the leader sent its backup's addresses, and every edge dropped the only ones that worked. A member now always lists its own configured address, even before that is published.

**Rejected.** Sending a whole `Configuration` from followers needs no new field, but a released edge applies one that comes with its leader's resignation, and a follower's may be stale.

**Tests.** `TestEdgeFindsALeaderAtAnAddressThatAFollowerAnnounces`, `TestEveryMemberAnnouncesTheAddressOfAReplacement`, `TestRestoredLeaderAnnouncesItsCurrentAddress`.

**Cost.** About 60 bytes for each new stream to a follower. An edge of an earlier release ignores the field.
