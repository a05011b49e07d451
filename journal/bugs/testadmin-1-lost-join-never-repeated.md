# testadmin-1: a host whose join a restore had lost was in no answer

- **Found by:** the review of the operator's tools.
- **How it showed:** a host joined after the backup, and its edge was paused or down during the restore and `fleet confirm`. A minute after its return, an answer was complete with 160 packets of 240. `fleet add` refused its credential, and no shipped rule fired.
- **Cause:** a coordinator answered an unknown ID with "unavailable" indefinitely, and a host joined again only after a removal. After any recovery, that also held for an edge that was removed and pruned.
- **Fix:** once the roster is confirmed, a coordinator states that an ID which it has passed and lacks is lost or pruned. A host whose credential began within 31 days cannot be pruned, and repeats its join with its name, token, first epoch and ID. It does so while it runs, after a failed start, and before a leave. An older one joins as a new edge. `ignored_hosts` now counts unknown edges, so the shipped rule fires for an edge that cannot join.
- **Tests:** `TestLostJoinIsRepeatedAfterTheConfirmation`, `TestHostRepeatsALostJoinAndDeliversItsSpool`, `TestStoppedHostRepeatsALostJoin`, `TestHostWhoseEdgeMayBePrunedJoinsAsANewEdge`, and [`lost_join_never_rejoins.py`](../process-tests.md).
- **Cost:** a field in the join request. The holder of a join token can take a lost ID before its host returns, whose credential is then refused. `--leave` makes one more call.
- **Rejected:** treating the loss as a removal. The new ID would have discarded the spool, a shard that returns with the lost edge would have left that edge missing indefinitely, and a lagging replica's wrong statement would have done the same. A repeated join is idempotent.
- **What remains:** between the confirmation and its next call, the host is unknown, like one that has never reached a coordinator (K11). An edge of release 2b44958 does not repeat its join. Before feature version 3 the edge gets a new ID, and its spooled epochs stay missing.
