# testops-1: a host kept the credential of another cluster

The tester of the operator's tools found it. After a cluster was created again, its earlier hosts had the new join token, but never read it, because their data directories had credentials. Answers were complete with 100 of 300 packets. With the same secrets, the old credential was merely a wrong one.

A join token's file now has the cluster's ID, the digest of the hash secret that coordinators already compare. It is in a comment, since earlier releases refuse an unknown key. The credential has the ID of its token; for an older or rotated one, the edge computes it from its stored configuration. If the two differ at a start, the edge moves its identity and spool to `previous-cluster`, and joins. A running edge reads the token every 30 s, and exits after it has stored a request that is dated from its own start.

| Option | Result |
| --- | --- |
| Compare the authorities | Misses a cluster with the same secrets, and takes a replaced authority for a new cluster. |
| Join whenever the credential is refused | A host would undo `fleet rotate`. |
| Delete the spool | A token that is installed by mistake would destroy undelivered summaries. |
| Compare the IDs, and move the files | Chosen |

`TestHostWithTheDirectoryOfAnotherClusterJoinsThatOfItsToken` and `TestRunningEdgeFollowsItsTokenToAnotherCluster` show it. The cost is two small file reads every 30 s. A token from an earlier release, or a file that has lost its comments, has no ID and changes nothing.
