# D44, alerts-23, D43: after a restore, a flood fired the wrong rule or none

**Found by** the reviews of restores. The tester of alerts showed D44 on real processes.

## D44: the rules of the former region fired

**Cause.** A repeated `fleet update --region` applied from its repetition, so the spooled epochs of the outage belonged to the region of the backup.

**Fix.** While the edge's shard waits for the confirmation, a change of region applies from the start of the blind span, as a repeated `fleet add` does. That shard has no summary of those epochs. They stay marked as `undated_update`, also under `--nothing-lost`, since the true date is unknown.

| Option | Result |
| --- | --- |
| A flag with the original date | Not built. The default would stay wrong, and `--since` already means the edge's start. |
| The edge states its region and its date | Not built. It needs a message for each edge, and fails for an edge that is down. |
| Date it from the blind span | Chosen. The lost update preceded the outage, so every epoch that no alert has seen is right. |

**Cost.** The epochs between the backup and the lost update are now in the new region, marked, where they were right before. A flood in them, if it is recent enough for a late alert, repeats under the new region's rule.

**Tests.** `TestSpooledFloodFiresForTheRegionOfARepeatedUpdate`. Three scenarios had recorded short or excessive counts for such epochs, and are now exact.

## D43: a burst of a customer that only a lost map had fired nothing

**Cause.** The leader cannot name that customer, and discarded its rises. The same held for the rises of a region that the backup did not give the edge.

**Fix.** It withholds up to 65,536 such counts for 30 minutes, and adds them once the repeated change attributes them. The alert is then a late one. Until then the rule has its error, since no coordinator has the customer's name or addresses.

**Test.** `TestBurstUnderALostMapFiresOnceThatIsRepeated`. The known-bug test also showed a wrong customer after a renumbering. Only a recovery under 0.4 or earlier could renumber, and that case is no longer tested.
