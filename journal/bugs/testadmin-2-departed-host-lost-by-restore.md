# testadmin-2: a restore lost a host that had joined and left, and its epochs were complete

- **Found by:** the review of the operator's tools.
- **How it showed:** a host joined, counted 1,000 packets and left after the backup. After the restore and `fleet confirm`, its region was complete with 1,000 packets of 2,000.
- **Cause:** lost epochs were marked only through the edges that the roster expects, and the confirmation cleared every other mark. An operator cannot repeat such a join, because the leave deletes the credential.
- **Fix:** the confirmation records the epochs since the backup, and the regions whose tokens can have had hosts then. Answers about those regions and the fleet retain `roster_unconfirmed`. A region of a further shard is exempt if that shard replies, and its Raft generation shows no recovery since the backup: it has seen every host of its regions.
- **Tests:** `TestRestoreMarksTheRegionsOfJoinTokensUntilItsConfirmation`, `TestOnlyAnIntactShardKnowsTheLostHostsOfItsRegions`, `TestConfirmationOfAMergeMarksNoFurtherEpoch`, and [`restore_loses_departed_host.py`](../process-tests.md). The model's checker accepts the mark in exactly those epochs.
- **Cost:** in a cluster with a join token, the epochs of the outage stay partial after a restore or a forced recovery of the first shard, although the spools fill them. The counts are unchanged. A field in the change, of feature version 3, and one in the coordinators' reports.
- **Rejected:**
  - Marking nothing if any intact shard has handed over its changes. That shard may have been cut off, and no report says since when.
  - Ending the mark at the restore. A host that shuts down before the confirmation cannot leave, and is lost too.
  - Starting it at the intact shards' cutoff, as for a customer map. A restored shard's cutoff passes the backup after a day.
  - Marking every region with a token, which would make an intact shard's right answers partial.
- **What remains:** nothing is marked for a token that the backup lacks and the operator does not create again, before the backup for a host that had been trying to join since then, or by a confirmation before feature version 3.

## Since activation

One blind span marks every scope, so a lost token no longer hides its hosts. See [activation](../activation.md).
