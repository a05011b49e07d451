# D15: a container forgot its failed first starts

**Found by** reading the manual, in an earlier round.

**How it showed.** A joining host's disk was full while no coordinator was reachable. Its container exited, and lost the start that was noted in its `/dev/shm`. The later join was dated after the outage, whose answers were complete without the host.

**Cause.** The process exited while it had the only record.

**Fix.** Process 1 without `--runtime-directory` now stays until the data directory takes the record or a coordinator has answered. It could not have counted meanwhile, since a join needs both. Dating every container's join from the boot was rejected: it would make healthy clusters partial.

A data directory below a regular file was also taken to have an identity, and so was never announced.

**Tried first.** Waiting in any process. On an ordinary host that only delays the error, and an existing case expects the exit.

**Tests.** `TestFailedStartWaitsUntilSomethingOutlastsItsProcess`, and the case `container_is_missing_from_a_failed_start_in_an_outage`, which 069217c1 fails.

**What remains.** An edge under an init process, or in an embedding program, cannot tell that its `/dev/shm` ends with it.
