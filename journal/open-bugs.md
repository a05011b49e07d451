# Open bugs

Each line of the README's [known issues](../README.md#known-issues) has a row here, in the same order. A `TestKnownBug` test asserts the faulty behavior, so it fails once the bug is gone. A test with another name asserts that behavior among others. Scenarios are in `test/scenarios/testdata`, and run in `TestScenarios`. "None" means that CI does not show the bug. The classes are model-labelled.

## Lost data

| ID | Bug | Test | What was tried |
| --- | --- | --- | --- |
| leads-3, the rest | An edge that has never had a customer map loses its counts by customer if its program names the customers, or if the map changes before it gets one. | `TestKnownBugEdgeWithoutAnyMapLosesItsNamedCustomers` | [The other epochs are now counted again](recounts.md). A sample has no room for a name, and coordinators send no earlier map. |
| K7, the rest | A shard that gets a new customer map late has only bounds for the customers that it changed. So has a busy edge late in an outage. | Scenario `late-map-costs-only-the-changed-customers`; `TestRowsOfAnUnchangedCustomerOutlastALateMap` | [A cut-off edge now counts again](recounts.md). A cut-off shard has acknowledged the summaries. |
| K5, J21, the rest | Edges do not find a cluster of one shard that is recovered at new addresses, and drop their counts after three days. | Scenario `limit-edges-lose-the-only-shard-at-new-addresses` | [They now keep them for longer](bugs/r5-K5-spool-outlasts-a-day.md). A lone shard has no other that could tell them. |
| K11 | An edge that is lost for good lacks the sample rows of its last 80 seconds. | Scenario `limit-lost-edge-lacks-its-last-rows` | [Only that edge has the unsent rows](bugs/r5-K11-J8-last-sample-rows.md). |
| J8 | A restore can lose the last sample rows of a host that has left. | Scenario `limit-restore-loses-hinted-rows` | No fix was tried: [no other copy exists](bugs/r5-K11-J8-last-sample-rows.md). |
| core-2, the rest | The totals of interfaces are dropped under a very small `summary_bytes`, and for thousands of interfaces late in a long outage. | `TestInterfacesOutrankTablesWithinTheByteLimit`; `TestExactTotalsOutlastTablesButDisplaceNoEpoch` | [They now outrank the tables](bugs/r5-core-2-byte-limit-drops-interfaces.md). |
| D39, the rest | A shard that learns late of an edge's change of region loses the former region's history for that period. | `TestKnownBugLateMoveLeavesOutTheFormerRegion` | [The new region's is now kept](bugs/r5-D39-late-change-of-region.md). An edge cannot be subtracted from a stored sum. |
| K43, the rest | A shard that lacks the CPU or the disk for history for over a day loses the counts that waited. | `TestShardWithFullDisksDefersSummariesAndLosesNone` shows the deferral. None shows the loss. | [No finite spool outlasts a lasting overload](bugs/r5-leads-8-full-disk.md). `status` now shows the deferral. |

## Wrong answers

| ID | Bug | Test | What was tried |
| --- | --- | --- | --- |
| inputs-19, the rest | Live capture can miss a burst that XDP drops, if the driver refreshes its counters slowly. | `TestKnownBugAuditMissesBurstOfATwentiethWithLateCounters` | [Narrowed from 25% of an epoch to 15%](bugs/r5-J27-D28-allowances-of-the-audit.md). A proved allowance makes every bound useless. |
| J27, the rest | Live capture of a bond or a bridge can miss a few packets that bypass it, without a mark. | `TestKnownBugControlFramesOfABondHidePacketsThatBypassIt` | [Bounds now hold the allowances of bridges and VXLAN](bugs/r5-J27-D28-allowances-of-the-audit.md). For every bond, that would widen the bounds of a whole fleet. |
| reports-11, the rest | A NetFlow byte counter that wraps on an exporter's first jumbo frames can be counted short. | `TestKnownBugWrapOfAnExportersFirstJumboFramesIsComplete` | [Other wraps are now bounded](bugs/r5-reports-11-plausible-wraps.md). Assuming jumbo frames degrades healthy exporters. |
| vrestore-4 | If a restore loses a label that an edge has declared, a filter by that label omits the edge without a mark while it is down. | `TestKnownBugLabelFilterOmitsACutOffEdgeWhoseLabelARestoreHasLost` | [Earlier answers are marked](bugs/r5-vrestore-4-lost-label-of-a-missing-edge.md). No fix was tried for those after the recovery. |
| vinputs-4 | A restore can lose the mark of an sFlow or NetFlow epoch that is over an hour older than its backup, if the edge is gone too. | `TestKnownBugRestoreLosesAnAmendmentOfOverAnHourAgo` | No fix was built: [a longer mark makes days of bills partial](bugs/r5-vinputs-1-to-5-consumers-of-an-unbounded-loss.md). |
| D15, the rest | An edge that is not its container's first process can forget its failed first starts without `--runtime-directory`, and is then in no answer for that time. | `TestKnownBugContainerForgetsAFailedStartWithAnUnwritableDataDirectory` | [A first process now waits for a record](bugs/r5-D15-container-forgets-failed-start.md). |
| limits-9, the rest | An interface can count under the name of an earlier one with the same hash. | `TestKnownBugInterfaceTakesTheNameOfAnEarlierRunsWithItsHash` | [Fixed once one run has seen both](bugs/r5-limits-9-interfaces-with-one-hash.md). |
| J1, the rest | A damaged data directory that has never reached its cluster can deliver its counts to another. | `TestKnownBugDirectoryWithoutOwnerThatWasNeverAnsweredTakesAnyCredential` | [Fixed while either file or a receipt remains](bugs/r5-core-9-spool-without-an-owner.md). |
| K58, the rest | `restore` accepts the backup of version 0.3 of another cluster that had the same addresses. | `TestKnownBugRestoreAcceptsAnUnnamedBackupOfAnotherClusterAtTheSameAddresses` | [It now compares the addresses](bugs/r5-D51-K58-earlier-clients-and-backups.md). The file has nothing else that a stopped coordinator knows. |
| K53, the rest | If most clocks of a shard were ahead, changes wait for its future epochs, whose counts are unmarked if their edge is then down. | Scenario `limit-future-summary-postpones-a-removal` shows the wait, and `TestKnownBugFutureSummaryOfAStoppedEdgeCountsUnmarked` the counts. | [A running edge now marks them](bugs/r5-K53-repeated-epochs.md). Withdrawing them could delete acknowledged data. |
| vrestore-4 | After a restore, a filter by label can omit an edge that has been cut off since before it. | `TestKnownBugLabelFilterOmitsACutOffEdgeWhoseLabelARestoreHasLost` | [Marking those epochs kept alerts from resolving](bugs/r5-vrestore-4-lost-label-of-a-missing-edge.md). |

## Wrong or missed alerts

| ID | Bug | Test | What was tried |
| --- | --- | --- | --- |
| alerts-22, K32, the rest | An unrelated missing edge can keep an alert firing that has no evidence yet. | `TestKnownBugBusyEdgeHoldsAnAlertWithoutEvidenceAfterALongOutage` | [Rules of every scope now have evidence](bugs/r5-alerts-3-dead-edge-clears-alert.md), and a cap by the load clears it for smaller edges. |
| K33 | An alert clears if its flood moves to a missing edge. | `TestExpectedFailureAlertClearsWhileItsFloodIsOnAMissingEdge` | [The summaries equal those of a flood that has ended](bugs/K33-flood-on-missing-edge.md). |
| D45 | A `window` rule can miss a short burst that is spread over edges, and pulses can satisfy its `for`. | `TestKnownBugSpreadBurstFiresNothing`; `TestKnownBugBurstThatNeedsTheTrafficOfOtherEdgesFiresNothing`; `TestKnownBugPulsesSatisfyForIfNoWindowProvesTheirGaps` | [Constant reports](bugs/K35-pulses-satisfy-for.md) found the bursts, and displaced other alerts. |
| D46, the rest | A flood whose counts arrive over 30 minutes late can give an error in place of an alert. | `TestKnownBugFloodThatNoMinuteProvesFiresNothingAfterHalfAnHour` | [Sample rows now serve until then](bugs/r5-D46-late-flood-beyond-a-pull.md). Later ones were rejected by calculation. |
| K29, the rest | In a fleet that always lacks edges, a key whose few edges were down for days has a baseline of 0, and fires on its return. | `TestKnownBugLongOutageWithinTheUsualGapsGivesABaselineOfZero` | [Larger outages are fixed](bugs/r5-alerts-11-baseline-coverage.md). History does not know a key's edges. |
| vroutes-2, the rest | A Flowspec route can drop a service that a loss on its edge has hidden for over two days, or from the start. | `TestKnownBugEdgeWithoutALosslessEpochHidesAService` | [Earlier rows stand in](bugs/r5-vroutes-1-2-verification-on-other-times-and-losses.md) if there are any. |
| D48, J29 | A signature can call a flood of full-size TCP segments ordinary, and a filter rule can miss part of a flood. | `TestLimitFloodOfFullSegmentsOnAWrappedRangeHasNoRule`, `TestLimitRuleThatNeedsALengthMissesMergedSegments` and their neighbors | [A second draw for each alert](bugs/testfilters-1-2-3-port-test.md) was rejected. |

## Hangs

| ID | Bug | Test | What was tried |
| --- | --- | --- | --- |
| K30, alerts-20 | A suspended announcer withdraws no Flowspec route. | `TestKnownBugRoutesOutlastAnAnnouncerThatCannotWithdrawThem` | [A route has no lifetime](bugs/r5-alerts-5-15-19-20-unacknowledged-commands.md). The hung disk is fixed. |
| reports-5 | Routes stay if a reload of ExaBGP removes the announcer. | `TestKnownBugRoutesOutlastAnAnnouncerThatCannotWithdrawThem` | [ExaBGP closes the pipe first](bugs/r5-alerts-5-15-19-20-unacknowledged-commands.md), so no command can arrive. |
| K3, the rest | A host with a join token cannot start while the reads of its disk hang. | `TestKnownBugFirstJoinWaitsForADiskThatHangs` | [Hung writes no longer delay a join](bugs/r5-K3-first-join-on-a-hung-disk.md). Without a read, the host cannot know whether it has an identity. |
| K52, the rest | The copy to a returning coordinator starts again whenever either end restarts. | `TestKnownBugTransferStartsAgainAfterItsReceiverRestarts` | [It now outlasts elections](bugs/r5-limits-11-transfer-outlasts-elections.md). Keeping the staged ranges was not built. |
| K55, limits-15 | A recovered coordinator that restarts before the others have joined waits for them. | Scenario `limit-restarted-copy-waits-for-its-members` | The proposed fix was rejected: a rolled-back disk would lead alone. |
| K51, the rest | A slow leader that uses a whole core keeps the lead, unless another member has twice its cores. | `TestSaturatedLeaderHandsOverOnlyToAMemberWithMoreCores` | [Quotas and small machines now hand over](bugs/r5-K51-saturated-leader.md). A leader cannot tell another process's load from that of other shards in a flood. |
| J31, D50, the rest | Very slow links between coordinators prevent large changes of rules or labels, or an election. | `TestLimitRoundTripOfEightSecondsPreventsALastingLeader` shows the election. `TestKnownBugLargeChangeOfLabelsFailsOverSlowLinks` shows the change. | [An upload now sends fragments](bugs/r5-limits-16-J31-map-on-slow-links.md). [Longer election timeouts](bugs/K39-elections-on-slow-links.md) failed. |
|  | History stops if about 500,000 edges are missing on one shard within a day. | `TestKnownBugGapsOfAMillionEdgesExceedACommand` | [Their names are now left out](bugs/r5-limits-4-history-commands.md), which raised the limit from 180,000. |

## Security

| ID | Bug | Test | What was tried |
| --- | --- | --- | --- |
| D12 | A restore can undo the revocation of a token or a credential. | `TestKnownBugRepeatedJoinEnrollsARotatedToken` | [A receipt cannot tell the two holders apart](bugs/r5-K4-J9-access-10-join-receipts.md). |
| D17, J25 | Backups are not encrypted, and hold secrets. | `TestKnownBugBackupHasThePasswordOfAnAlertmanager` | No fix was tried. |
| D19, the rest | The bounds that a customer's token reads reveal the fleet's load. | None | [They no longer have the fleet's total](bugs/r5-D19-token-reads-the-total.md). An unbiased estimate shows the sampling rate. |
| D11, access-12 | A shard that is cut off from shard 0 accepts revoked tokens and credentials until it returns. | `TestLimitCutOffShardAcceptsARevokedCredential` | [It cannot tell a revocation from none](bugs/testledger-4-5-cut-off-shard-catalog.md). A lease would end reads in every outage of shard 0. |
| K56 | On macOS or NFS, a killed command can leave a hidden file with data or tokens. | None | Fixed only for local disks on Linux. The others have no files without a name. The file has the mode and the directory of its target. |

## Limits that are not listed

These `TestLimit` tests were known-bug tests in 94e35a2e, and show a wrong answer or a security hole. They are in the manual's limits, since the linked entry argues that no fix is possible.

| ID | Limit | Test | Why |
| --- | --- | --- | --- |
| D13 | A join token's holder reads the customer map. | `TestLimitJoinTokenHolderReadsTheCustomerMap` | [Every edge needs the map](bugs/K9-revoked-token.md). |
| D14 | A host that has reached no coordinator is in no answer. | `TestLimitHostThatHasReachedNoCoordinatorIsInNoAnswer` | [Nothing knows of it](unknown-hosts.md). |
| D23 | Dates are wrong if every clock of a shard is. | `TestLimitEnrollmentIsLateIfEveryClockIsAhead`, `TestLimitRemovalIsEarlyIfEveryClockIsBehind` | [Nothing shows it](bugs/K12-wrong-coordinator-clocks.md). |
| D29 | Some drivers hide the drops of a brief XDP program. | `TestLimitDriverHidesDropsOfBriefOrBypassingProgram` | [The drop leaves no trace](bugs/K17-driver-xdp-drops.md). |
| D30 | Some tunnels get wrong keys. | `TestLimitTunnelKeysDependOnStateOutsideThePacket` | [The packet lacks them](bugs/K22-wrong-keys.md). |
| D31 | An sFlow epoch is complete until its loss is revealed. | `TestLimitLossIsRevealedAfterItsEpoch` | [A given answer cannot be corrected](bugs/K19-sflow-late-evidence.md). Later ones now have `late_evidence`. |
| D32 | A dead exporter is forgotten once both copies of the list are lost. | `TestLimitShardWithoutCopyForgetsDeadExporter` | [No copy remains](bugs/testcore-7-sflow-roster-file.md). |
| D47 | A restore repeats alerts. | `TestLimitRestoreRepeatsAnAlertSinceTheBackup` | [The restored state does not show what was sent](bugs/testlate-3-minute-scan.md). |
