# fleet-20, testclients-3: a failed start left no record

**Found by** the review of the control plane (fleet-20) and the review of the clients.

**Symptoms.** A joining host with a full disk never called a coordinator. An embedded edge whose `Run` failed on the directory's lock joined from its second attempt. In both cases the epochs between were complete and short.

**Cause.** A join was sent only after its credential was stored, and only the agent recorded a first attempt.

**Fix.** A host that can store no request sends a `host_id` instead, a hash of its boot ID, host name and data directory. It is recorded as a refused host, which has no credential, so the value need not be secret. Its later join ends that record after the join's first two epochs (see testops-1), because the edge does not know that its declared start is void. `Run` and `collector.New` record a failed attempt.

| Option | Why not |
| --- | --- |
| A credential that is derived from the boot ID | It is predictable. |
| A random credential in memory | Each restart, once a second, would enroll another edge. |
| Store the request under `/run` | An embedded edge, or a container, may have no such directory. |

**Tests.** `TestHostWithoutCredentialIsMissingUntilItsJoinEpochHasEnded`, `TestHostThatCannotStoreACredentialIsKnown` and `TestStartThatFailsOnTheLockDatesTheJoin`.

**Cost.** One field of the join request, which needs feature version 3. After a reboot the ID differs, and the operator removes the record. A host that can neither write nor reach a coordinator is dated from the first attempt that does either.
