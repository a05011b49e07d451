# testrejoin-7: a repeated join enrolls a token that a lost rotation had revoked (open)

- **Found by:** the review of repeated joins.
- **How it showed:** a restore lost a host's join and the rotation of its token. After the confirmation, the holder of the revoked token repeated the join, and its summaries counted.
- **Cause:** no coordinator has a record of either token.
- **Why it stays open:** the request is identical to that of a host that was never rotated, so a refusal would bring back testadmin-1. The caller also needs a usable join token, with which it could join as a new edge. No fix was tried in code.
- **How to avoid it:** run `fleet add` with the rotated file before the confirmation, or rotate again after the repeated join. A merge from a shard that has the rotation revokes the token again.
- **Test:** `TestKnownBugRepeatedJoinEnrollsARotatedToken`, which also checks the first remedy.
