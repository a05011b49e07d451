# testops-1: a member without a quorum let a revoked token make changes

**Found by** the review of named tokens, from the comment that such a member "commits no change".

**How it showed.** One follower of shard 1 was cut off from its shard, but not from the first. `token revoke` succeeded, since shard 1 had copied the revocation. Through that follower, the revoked admin token then read the audit log, revoked another token and created an admin token.

**Cause.** The check of a token ignored a failed read barrier. A change is committed by the first shard, and needs no quorum of the member that forwards it. A query could also outlast the barrier's 0.5 s and be answered.

**Fix.** A named token needs a barrier that succeeds. The call is otherwise unavailable, so a client tries another coordinator. Only `status`, `/metrics` and the event stream keep the earlier check.

**Tests.** `TestLaggingMemberRefusesRevokedToken`.

**Cost.** A profile of a member without a quorum needs the shared admin token.
