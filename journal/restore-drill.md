# A restore drill next to the live shard

## Problem

A restore starts a new generation, and any message of a newer generation made a member set its data aside. A backup restored onto a copy of a coordinator, with other ports and only itself in `peers`, probed the addresses in its membership, and all three live members gave up their data.

With that fixed, a test showed that the copy of a second shard registers its own address with the live first shard, from which edges and queries take it. By reading, a copy of the first shard delivers alerts, and the end of its heartbeat stream makes live followers forget their leader if the Raft IDs are equal.

## When a member adopts a newer generation

| Option | Outcome |
| --- | --- |
| Never; the operator deletes the data | Safest, but it breaks the documented restore and forced recovery, in which the others return with old disks. |
| Unless it has a leader | Rejected: a drill would capture a member during any election or restart. |
| Only before Raft starts | Built. `TestRollbackOfASoleVoter` failed: a member below its floor runs Raft, and never recovered. |
| Only before its first leader | Built. `TestForceGroupKeepsTheWholeLog` failed: a lone running member never joined the forced one. |
| Only from a reply to its own probe, and either before its first leader with no established peer, or after 11 s alone | Chosen. Both scenarios pass unchanged. |

A member probes only its seeds and the published addresses, so a drill at another address is never heard in this way, even in a cold start.

One case remains. If an operator forces or restores a member at its real address, and the other two are cut off from each other for 11 s while both reach it, they adopt it. They are then no quorum, and their data is set aside, not deleted.

## What the copy may do

A restored member cannot know what the operator means. It takes two signs for a drill: `peers` names no other member, or the old generation replies that it has a leader. A flag on `restore` was rejected, since the fault happens when someone does not know of it.

The first version probed only the current membership, so a drill forgot what it was once it had published its own addresses: after a restart of a shard of one, or on the other members of a drill of three. The membership now keeps the generation's original addresses, and each member probes them for a second. A shard that was really restored onto new addresses pays that second at each start.

A drill with several members that can reach other shards or Alertmanager, but not the shard that it was copied from, cannot be told from a real restore.

## A drill that connects to nothing

The manual promised that a drill contacts nothing, but it opened connections in three ways: probes of the original addresses, Raft heartbeats to the learners of its new membership, and the status polls of every coordinator. A member whose `peers` names only itself is a copy whatever those addresses reply, so the probes protected nothing. It now sends only to members that have joined its generation, and replies to whoever probes it. A drill that lists other members, or is of a shard of one, still probes, since that is its only sign of the live shard.

## Since activation

A drill is now any copy that nobody activates, and the tests of addresses are deleted. See [activation](activation.md).
