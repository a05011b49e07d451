# fleet-15, fleet-21: a join was dated after the host's start

**Found by** the review of the control plane. The cases of refused and pending joins came from a unit test and from reading.

**Symptoms.** A request that the network held for 35 s dated its host three epochs late, and the host's own retry corrected nothing. A host that arrived with a newer token was not missing before that token's creation. Both left epochs complete and short.

**Cause.** The first request to arrive fixed the date, and the token's creation bounded it.

**Fix.** From feature version 3, a repeated request with an earlier date adds an `Arrival`, whether its host is enrolled, refused, pending or has ended. A join can precede its token by 31 days, the limit of `--since`, and a query suspects an unreachable shard for that time too. The existing allowance of an hour would not cover the outage after which an operator replaces a token.

**Tests.** `TestRepeatedJoinLowersTheFirstEpoch`, `TestEarlierRepetitionLowersAPendingJoin`, `TestHostIsExpectedBeforeItsTokenWasCreated` and `TestDateJoin`.

**Cost.** A token's holder can make more of the past partial. The retries of a refused host undo a later `--since` on its record.

**K11** has no fix. To every coordinator, a host that has sent nothing is the same as no host, so every answer would have to be partial. Only the host could withhold its traffic, which would turn an outage of monitoring into one of the service.
