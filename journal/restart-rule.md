# The restart rule

## Problem

Raft loses committed entries when a member returns with an old or empty disk, and an old disk looks like a lagging one. The starting design had a rule for this, only partly tested: probe the other voters, adopt a higher term with the vote spent, filter votes by the probed position, and rejoin as a learner when the leader's `Match` exceeds the last index.

## Why the rule works

Let R restart having forgotten anything, while every other member keeps what it synced.

- **Votes.** If R voted for C in term T, then C had synced T. C's reply makes R adopt at least T with its vote spent.
- **Entries.** If R acknowledged an entry that is committed or still can be, the leader that counted R has it, or a later leader does. That member's last position is at or beyond it, and any log at or beyond that position contains it. R helps to elect only such logs.

A reply is a valid bound whenever it was sent after R started, so R may keep the lowest from each peer.

## Holes in the starting rule

Each has a script in `scenario_test.go`, or a check in the simulation. I removed each fix in a temporary build and recorded the failure.

| Hole | Found by | Failure without the fix | Fix |
| --- | --- | --- | --- |
| The old disk is longer than `Match` but holds entries that were later overwritten. A heartbeat commits them. | Reading `handleHeartbeat` | Two histories | The heartbeat names the term of the `Match` entry. |
| The old disk already has the peers' term, from before its vote. No term is "higher". | Reasoning | Double vote | The vote is always spent. |
| A learner was promoted and committed with R, and no other member knows. "The newest configuration any peer reports" omits it. | Reasoning | Lost entry | Probe every member, learners included. |
| With asynchronous storage, Raft sends a vote request before the term is synced. A candidate's crash then erases the only record of R's vote. | Reading `raft.send` | The invariant fails; no schedule was run on to a double vote | Hold the request until the sync. It adds one sync to an election. |
| An empty process with a member's name replies, while the real member is only cut off. | Reasoning | Lost entry | Accept an empty reply only from the published address. |
| The floor comes from a learner's uncommitted entries. A learner cannot campaign, so nobody reaches it. | Simulation, about 800 schedules in | No leader, forever | The leader sends a learner only committed entries. |
| The peer that set the floor loses its disk. | Simulation, about 1,700 in | No leader, forever | Keep probing below the floor; an empty reply overrides. |
| A member that is being replaced returns, acknowledges its own removal, and discards its data. The leader now has the only copy of what those two committed, and one rollback loses it. | Simulation, about 23,000 in | Lost entry | The same for a member that is being replaced. |
| After `recover force`, the sole voter is rolled back behind a learner. It needs no vote request to win. | Review | Lost entry | A member below its floor does not run its election timer. |

One more is in etcd raft itself: a sole voter answers `ReadIndex` before it has committed in its term, and after a power loss that read was stale. Reads now wait for the leader's first applied entry.

## A rolled-back member keeps its ID

The starting design had it rejoin as a learner. Safety cannot rest on that, because a leader change hides the rollback. All that is needed is to reset `Match`, and a new term does so with one election. It also avoids a period with two voters, and works when the rolled-back member is one of the two.

An empty member could likewise keep its ID. It gets a new one because its predecessor may be alive elsewhere, and two processes with one ID can vote twice.

## Rejected

- **Refusing replies from empty members.** It would expose a rollback combined with a lost disk, which is outside the fault model. But a power cut that also kills one disk would need an operator.
- **Fencing old messages by incarnation.** I went through each message that a dead process can leave in flight, and the rules above cover them. The simulation delays messages by up to 3 s across restarts.

## Wrong guesses

- My first fix for the learner cut each append at its commit index and acknowledged the rest. An acknowledgement of nothing new made the leader resend at once, and the messages multiplied. The simulation had no bound and used over 100 GB. A schedule now fails after 500,000 events.
- My second fix dropped such an append. About 21,000 schedules later there was another storm: the gaps drew rejections, and each one between two duplicate acknowledgements made the leader resend its whole tail. Refusing entries at the receiver was the mistake. The leader now holds each append until it is committed, which leaves no gap.
- The checker first counted a candidate's vote for itself when it sent the request, and flagged a candidate that lost its disk and then voted for another. That vote can be counted only by the process that cast it. The checker now records it when that process wins.
- The fault model first allowed a second empty disk as soon as any member had applied the promotion. The survivor then still needed the erased voter, and the group stopped with its data intact. The model, and the documented limit, now wait until every member has synced the promotion's commit.

## Result

With every fix, seeds 0 to 49,999 pass. They contain 3.2 million acknowledgements, 2.9 million reads, 93,658 rollbacks, 13,545 empty disks, 127,680 cold starts and 32,393 snapshots.
