# limits-11, K52: an election restarted the copy to a returning coordinator

**Found by** the tester of limits. With an election every 30 s, a copy of 50 s never finished.

**Cause.** The sender cancelled its transfer at each change of leader. Nothing needed that: a state has only committed entries, and the receiver already kept a state whose `MsgSnap` Raft had rejected. The simulation had always let transfers outlive their sender's leadership, so only the real node differed.

**Fix.** The transfer goes on. That alone is not enough. Raft rejects the former leader's message, and the new leader would compare the whole store again, which can also outlast an election. So the receiver remembers the installed state, and answers the next `MsgSnap` with it at once. It does so only if that sender has applied the state's index, since the reply counts as the receiver's progress.

| Option | Result |
| --- | --- |
| Keep the staged ranges, as [first proposed](../returning-member.md) | Not built. It would also survive restarts, but needs a reader that merges staged tables with the state. |
| Give the state to Raft in the name of the last known leader | Rejected by reading. That leader can be deposed and lack the entry, and would count it as replicated. |
| Go on, and reuse the state | Chosen. The script passes in 78 s. |

**Tests.** `TestTransferOutlastsAnElection`, and the simulation, where 2 of 2,000 schedules reuse a state.

**Cost.** A former leader keeps sending, and the new one is refused twice a second meanwhile. Those refusals are not logged.

**Still open.** A restart of either end, or over 4 GiB of log, starts the copy again: `TestKnownBugTransferStartsAgainAfterItsReceiverRestarts`.
