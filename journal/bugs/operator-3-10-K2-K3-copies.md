# operator-3, operator-10, K2 and K3: a copy of a shard is not fenced

**Found by** the review of the operator's tools (operator-3, operator-10). K2 and K3 were known limits, which the review of the known bugs reproduced.

| ID | Symptom | Cause |
| --- | --- | --- |
| operator-3 | A member that was restored beside a working quorum drew every edge with its higher term, and acknowledged alone. Replacing its disk lost those summaries. | Only outgoing calls and alerts tested `IsCopy`. |
| operator-10 | A forced member stayed a copy after the old members were replaced, and sent no alert. | Only a reply from an old member's address ended its entry. |
| K2 | Two intact members adopted a forced third when the link between them failed, and set acknowledged data aside. | 11 s of silence counted as the end of their generation. |
| K3 | A drill that started during a restart of the live shard registered its addresses and took summaries. | Without a reply from the live shard, it was no copy. |

## Fix

- **A copy confirms nothing.** Ingest sees no leadership on a copy, and joins, leaves and calls from other coordinators are refused. Beside an older generation it commits no command either, since a client tries its URL first and a revocation there would have no effect. `status` shows `copy`, so `machine wait` fails.
- **The state ends with the last old member.** An entry is dropped once its address is silent and its name has joined. A timeout alone would unfence a copy that is merely cut off. The leader also keeps probing members that have not joined, so it notices a quorum that forms later. A member whose `peers` names only itself is a copy only until another joins: otherwise it would now stop the shard whenever it led.
- **Silence causes no adoption.** A running member adopts a newer generation only if a majority has joined that. A member that had a leader beside it stores that fact, because a limit to the running process would lose the same data in a power loss of both.
- **A generation at other addresses is a copy**, until a member joins from an original address or the operator passes `--new-addresses`. `restore-drill.md` rejected a flag for drills, because the fault happens to someone who does not know it. This flag has the other polarity. The member decides at its start and not in `restore`, so ports that are edited afterwards count too.

**Rejected.** Acknowledging only once a majority has joined would fence every case. But a forced survivor would then serve nothing until new machines arrive, and spools last a day.

**Remains.** A restored member at an original address that reaches no old member cannot know of a quorum behind a partition. It acknowledges until it hears one, unless another shard reaches that quorum (see testreplica-3). Without that, its inputs are exactly those of a real restore, which must acknowledge, so no fix is possible.

**Tests.** `TestForcedMemberBesideAQuorumConfirmsNothing`, `TestCopyEndsOnlyWhenTheSilentOlderMemberIsReplaced`, `TestGenerationAtOtherAddressesIsACopyWithoutAnyReply`, `TestMemberAtAnOriginalAddressEndsADrill`. Two tests asserted the bugs, and now assert the opposite: `TestRestoreDrillReachesNeitherShardsNorAlertmanager` had a drill accept a summary, and `TestForcedMemberSupersedesOnlyAStoppedGroup` had a working quorum adopt after a restart.

**Cost.** A shard that is restored onto new addresses only needs the flag. If the old members were left running, the operator must stop them and repeat the command.

## Since activation

Addresses no longer decide anything: a restored or forced shard is a copy until `recover activate`, which fails while anyone reaches a live leader. That closes K3. See [activation](../activation.md).
