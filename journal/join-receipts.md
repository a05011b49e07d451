# A host proves a lost join with a signed receipt

**Problem.** After a restore, a host's join had to pass its token a second time. That refused real hosts (K4), gave some a new ID (J9), and the one exception, for an expiry, admitted any former edge (access-10). See [the bugs](bugs/r5-K4-J9-access-10-join-receipts.md).

**Decision.** The reply to a join has a receipt: the cluster, the catalog's version, the epoch, the edge's ID and name, and the token's record. A repetition passes the token's limits if a recovery has lost that version and the ID is unused.

| Key | Result |
| --- | --- |
| The hash secret | Every former edge has it. That was access-10. |
| A random key in the catalog, or in the token's record | Not built. A backup from before the key, or before the token, verifies nothing, and whoever reads a backup could forge receipts. |
| The admin token | Not built. It is rotated, and may differ between coordinators. |
| The coordinator's TLS key, with its certificate | Chosen. It adds no replicated state, and any backup works. A replaced authority voids the receipts, which then fall back to the token. |

**What a receipt admits.** One edge, with its former ID, name and region, and only after a restore has lost it. The edge then has a record, so the receipt is spent, also after a removal. It is void once a `Prune` could have deleted that record.

A host that joined and was removed within the lost span returns, as an edge does that was enrolled before the backup. The operator prevents it by [repeating the removal](bugs/r5-vrestore-1-2-receipts-readmit-hosts.md), or `fleet token revoke --leaked`. The latter voids receipts by the token's name, so it also works for a token that was lost and created again. Asking the operator to approve each host was rejected: the hosts in question are those that were down during the confirmation.

**The receipt is not bound to the credential's token,** since `fleet rotate` would void it. The host must also present a join token, so a copied data directory alone enrolls nothing. A binding would not have stopped the holder of a copied disk, who has both.

**A lost token** is listed again as `lost-HASH`, and revoked. The pending join, the labels and the placement of a new region then need no special case.

**Cost.** One signature for each join, and one verification for each repetition. No packet, summary or query is affected.
