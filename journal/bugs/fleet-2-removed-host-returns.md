# fleet-2: a removed host that still runs

**Found by** the review of the control plane. The retried join came from a unit test of the catalog.

**Symptom.** An autoscaled host crashed, was removed and booted again, or a clone of its disk left. It retried its revoked credential without end. Answers were complete (10,003 for a true 99,979), and `status` did not list it. A host that was removed before it had the reply to its join did the same.

**Cause.** The edge never used its token again once it had a credential, and the coordinator gave a removed edge the same refusal as a wrong token.

**Fix.** The holder of a removed edge's token is told so, with the time since the removal. The code stays `Unauthenticated`, which a repeated leave relies on. A host with a join token then joins as a new edge, from the removal or from its own start. The inputs count on, and only the ID changes. `status` lists a removed edge that still connects.

| Option | Why not |
| --- | --- |
| The coordinator records a refusal for a repeated join of a removed edge | A host calls every coordinator at once, so a delayed copy after a leave would be missing for good. |
| End `Run`, and let the service manager start it again | An embedded edge has none, and the open epoch would be lost. |
| Treat every ID without a record as removed | After a recovery it may be an enrollment that another shard has yet to hand over, and the edge would discard its spool. It is so treated only in a cluster without a recovery. |

**Tests.** `internal/edge/rejoin_test.go`, `TestRemovedEdgeIsToldSoAndListed`, and a step of `TestRosterMatchesModel`. The model's removal now stops a joined host's edge first.

**Cost.** `fleet remove` does not stop a running autoscaled host. Each new edge counts against the token. The summaries that were spooled under the old ID are dropped, and their epochs stay missing. Edges of earlier releases are only listed.
