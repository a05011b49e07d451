# Pending summaries went to another cluster's edge of the same ID

**Trigger.** An edge stops with undelivered summaries. Its data directory is then used with a credential of another cluster that has the same edge ID, which is likely, since every cluster counts from 1. That cluster counted them for its own edge.

| Option | Result |
| --- | --- |
| Put the cluster's ID into each summary | An edge that has never reached its cluster does not know the ID, and it costs bytes in every epoch. |
| Discard pending summaries when the credential differs | A credential that is given by mistake, or a new token together with a new authority, would lose counts. |
| Refuse the start, and name both remedies | Chosen. Nothing is deleted, and the edge is marked as missing meanwhile. |

The file `owner` has digests of the token and of each certificate. Receipts compare the authority as one text, which a bundle of an old and a new certificate changes. Comparing by certificate lets a rotation coincide with either step of replacing the authority.

**Test.** `TestPendingSummariesStartOnlyWithACredentialOfTheirCluster`.
