# core-9 (J1): the spool of one cluster counted in another

The tester of the core reproduced it. A data directory with undelivered summaries got another cluster's credential. Its `owner` file was damaged, or absent because 94e35a2e had written the directory, and `claimDirectory` refused only if it could read that file.

Without a readable `owner`, the edge now sends no summary until it has a leader's configuration. If that has another hash secret than the stored configuration, the edge stops with an error, and leaves the directory as it was. Discarding the spool instead would lose an edge's own summaries to one damaged byte.

`TestPendingSummariesWithoutAnOwnerGoOnlyToTheirCluster` has both outcomes. It costs nothing, since the configuration arrives with the leader. A directory that has lost both files has no evidence left, and its summaries are delivered.

Later, the spool's own receipts became the evidence for a directory without both files, since they have the checksums of the token and the authority. `TestReceiptsShowTheClusterOfADirectoryWithoutOwnerAndConfiguration` covers that. Only a directory that has lost `owner` and has never had an acknowledgement has none.
