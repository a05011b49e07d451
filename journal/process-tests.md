# One harness for the tests on real processes

## Problem

`test/finds` held the reproduction of every bug that a review had found: 454 cases in 360 scripts, 21,755 lines in all, on eight harnesses. CI ran the two that showed open bugs. A case took 1 to 19 minutes, and the rest decayed unseen. Commit dc27d568 has them all.

## Options

| Option | Outcome |
| --- | --- |
| Run every case in CI | Rejected: they took 40 minutes, 22 at a time, and the [baseline](#the-old-scripts-on-the-current-product) shows that many check outdated behavior or nothing. |
| Port every case to a scenario | Rejected on paper. Nearly every fix had come with a Go test, so most ports would repeat one. The scripts' cluster also has no sFlow, capture or alert commands. |
| Delete what a Go test asserts, port the gaps, and rewrite the rest on one harness | Chosen. |

## Method

Each case has one of four dispositions.

| Now | Cases | Meaning |
| --- | --- | --- |
| covered | 396 | The named Go tests or scenarios existed, and assert the behavior. |
| ported | 15 | The first name is a new scenario or Go test. |
| gone | 1 | The product no longer promises it. The tests pin what it does now. |
| kept | 42 | The name is a case of `test/finds/run`. It needs systemd, a real disk, nftables, live capture or the limits of a process. |

The list is model-labelled. For 364 of the 399 cases first listed as covered, a journal file that names the case also names the test, or the test has the case's ID in a comment. For the other 35, and where a variant was in doubt, I read the test; five ports came from that. The other tests were not read, apart from the [sample](#mutations).

Most covering tests are unit tests, so a covered case no longer checks the wiring between its parts. Eight cases about lost hosts therefore also became scenarios.

These are weaker than their scripts:

- `large_map_second_shard`, `export_many_customers`, `dropped_customers`, `late_summaries_past_limit`, `map_copied_by_every_query` and `cache_limit_missing_edges` needed gigabytes. Their tests check the mechanism on small data.
- `ovs_conntrack_egress` and `pmacct_direction` ran those programs. Their tests construct such samples.
- The snapshot of `restore-follows-a-compaction-of-the-catalog` holds no removal. With an earlier edge, history records each epoch of the 400 days before virtual time advances, which did not end in 400 s.

## The kept cases

They keep their faults and workloads, and now share one sFlow sender whose counts are known. A case that accepted any complete answer now requires the exact total. Those that accepted two outcomes require one: a full disk must end the process with its error, and a bridged flood must pass without `br_netfilter` and be dropped with it. A known bug or limit must show.

Some files were in no case:

| Files | Now |
| --- | --- |
| `inputs/fault_load` | `capture.answers_hold_the_sent_traffic_while_processes_fail`, with its seed |
| `operator/unit_hides_failed_start`, `unit_blocks_restart_on_bad_disk` (a guest under QEMU) | `systemd_units.host_that_boots_on_an_unwritable_volume_is_missing` and `joined_edge_restarts_on_an_unwritable_volume`, in a container |
| `operator/unit_slow_shutdown` (the same guest) | `systemd_units.shutdown_counts_the_draining_service_and_leaves`, and `TestStoppedEdgeLeavesAfterTheServicesThatCarryTraffic` for a target |
| `inputs/bond_learning_frames`, `vlan_device_omits_tag` (a kernel with bonds and VLANs) | `TestBondAllowsForLearningFramesOfItsVLANs`, `TestMeasuresTagsOfVLANsAndTheirParents` |
| `record/load`, `record/check`, `alerts/fault_load_check` (the reviews' random faults) | `TestCampaign` and `TestAlertsMatchModel` do that job. |

## The old scripts on the current product

434 cases ran once, on a loaded machine. The large ones and those that need systemd, pmacct or Open vSwitch were left out.

| Cases | Outcome |
| --- | --- |
| 398 | Passed |
| 5 | Showed their known bug or limit |
| 19 | Could not shift a coordinator's clock |
| 12 | Outdated, for example by the refill, the blind span, declared exporters or the copy of differences |

The scripts shifted a clock by patching the process's vDSO. A coordinator now executes itself again to set its timer slack, which discards the patch, so some cases that passed had no fault either. I first blamed the kernel. The 40 cases that shift a clock ran again with that slack inherited, and 35 passed:

| Case | Verdict |
| --- | --- |
| `shardless_false_errors --cut` | A [regression](bugs/absent-shard-gives-other-rules-an-error.md), now fixed. Its two unit tests passed with it. |
| `restore_repeats_alerts` | The [cursor on the feed](alert-feed.md) has withdrawn that promise, and the manual says so. |
| `upgrade_repeats_alerts`, `reissue_drops_init_retention` | Their set-up on release 2b44958 no longer works. |
| `restore_after_compaction` | It found no snapshot in the files' bytes, for an unknown reason. Its scenario finds one on each shard. |

## Mutations

I drew 30 covered cases with `random.Random(48).sample`, removed each one's fix from the current code, and ran its named tests with and without that change. The tests failed for 28.

| Survivor | Cause | Now |
| --- | --- | --- |
| `k3_drill_reaches_live_cluster --alerts` | The test's drill had no alert to send. | A new test fails without the guard. |
| `leader_link_hides_late_flood` | The flood fired although followers did not forward the revisions. | The row also names the unit test, which fails. |

At that rate about 25 of the covered rows name a test that is too weak, and the sample allows up to a fifth. I therefore also read 17 further tests, most about recovery, and found no gap.

Ten of the rewritten cases ran on one build that lacked their fixes, and each failed with its own symptom. One later failed on the real build: it corrupted only the newest blob file, which need not hold the queried epoch, and the old script would have passed without a fault. It now corrupts all of them, and passes at each of the six offsets in a minute.

## The cases

A scenario is a file below `test/scenarios/testdata`. Parentheses hold a script's variants.

### alerts

| Script | ID | Now | Tests |
| --- | --- | --- | --- |
| ack_push_flood_is_ordinary | testrules-2 | covered | TestFullSegmentsAreAFloodOnlyOnPortsThatNoTransferUses |
| ack_push_floods_lose_rules | testfloods-4 | covered | TestFloodOfFullSegmentsNeedsFewSamples |
| alert_leads (share) | testconnect-13 | covered | TestSharedDrawGivesRulesOnlyToCompleteFloods, TestLimitFewSamplesGiveARuleThatMissesASeventhOfTheRise |
| alert_never_clears | alerts-18 | covered | TestAlertClearsOnTheBoundOfSeveralCoarseEpochs |
| ambiguity_clears_after_stop | testconnect-3 | covered | TestEdgeThatStopsKeepsItsAmbiguousPacketsInItsLastRate |
| ambiguity_fires_loss_alert (plain, --mtu) | testconnect-5 | covered | TestLossBesideAmbiguityIsReportedAlone |
| ambiguity_holds_alert (plain, --bits) | testconnect-4 | covered | TestUndecidedPacketsOfATableHoldBackOnlyTheirPossibleCustomers, TestAboveRuleNamesTheAmbiguityThatKeepsItFiring |
| burst_masked_by_other_keys | alerts-19 | covered | TestLargeKeysHideNoBurstOfAnother |
| cleared_after_loss | alerts-10 | covered | TestEdgeThatStopsKeepsItsLossInItsLastRate |
| crowd_after_service_outage (plain, --reboot) | testalerts-2 | covered | TestRuleSparesWhatAnyBaselineShows |
| crowd_with_low_ports_gets_rule | testclose-2 | covered | TestUploadsOfWhichManyHaveLowPortsAreOrdinary, TestTransfersOnClientPortsHaveNoRule |
| customer_rule_not_confined | alerts-6 | covered | TestRuleSparesWhatAnyBaselineShows |
| dropped_customer_filter_no_error | alerts-20 | covered | TestFilterOfADroppedCustomerIsAnErrorWithoutAKey |
| earlier_flood_hides_collateral | alerts-2 | covered | TestRuleSparesWhatAnyBaselineShows |
| evaluation_starved_by_rises | alerts-8 | covered | TestContinuousRisesStarveNeitherAStepNorAChangeOfTheRules |
| first_shard_outage_not_critical | alerts-11 | covered | TestSlowAnswersDelayNoMetricOfTheAlerts, TestPrometheusRulesAndExample |
| flash_crowd_after_restart | alerts-2 | covered | TestRuleSparesWhatAnyBaselineShows |
| flood_after_retention | known-32 | covered | TestSpooledFloodFiresLateAndGivesOnlyTheRulesOfItsEdgeAnError |
| flood_after_short_burst_missed | alerts-13 | covered | TestFloodAfterALargerBurstIsHeld |
| flood_between_cutoffs | testlate-6 | covered | TestFloodThatArrivesBetweenTwoShardsCutoffsFiresLate |
| flood_with_unequal_retentions | testfollow-1 | covered | TestFloodThatArrivesBetweenTwoShardsCutoffsFiresLate |
| history_after_rule_change | alerts-16 | covered | TestHistoryHasTheEndOfAFiringThatAChangedRuleRepeats |
| hung_alertmanager_delay | alerts-7 | covered | TestAlertmanagerThatDoesNotReplyDelaysNoOther, TestDeliveriesContinueWhileOneAlertmanagerHangs |
| key_wider_than_filter | testfeeds-lead | covered | TestKeyThatIsWiderThanItsFilterGetsATable |
| largest_alert_displaced | alerts-14 | covered | TestSmallerRisesDisplaceNoLargerAlert |
| late_alert_while_firing | alerts-12 | covered | TestRiseDuringAnOutageIsNotLateWhileItsAlertFires |
| late_alerts_after_mass_resolution | alerts-12 | covered | TestMassResolutionIsDeliveredAfterAnOutageAndNotNotifiedAgain |
| late_epoch_unpushed_rule_missed | alerts-15 | covered | TestRiseFiresLateBeyondTheReachOfAPull |
| loss_alert_lost_samples | alerts-9 | covered | TestLostSamplesCountAsThePacketsThatTheyStoodFor |
| lost_resolutions | alerts-3 | covered | TestMassResolutionIsDeliveredAfterAnOutageAndNotNotifiedAgain |
| low_port_flood_is_ordinary | testlast-1 | covered | TestFloodOfFullSegmentsToLowPortsIsAnAttack |
| low_port_verdicts | testend-1 | covered | TestFullSegmentsOnGeneratedPortsHaveARule |
| low_port_verdicts (--download) | testend-2 | covered | TestTransfersOnClientPortsHaveNoRule |
| mapped_address_key | alerts-17 | covered | TestMappedDestinationIsParsedAsItIsFormatted |
| media_crowd_gets_rule (plain, --one-port, --reboot) | testrules-1 | covered | TestRuleSparesWhatAnyBaselineShows |
| plain_flood_loses_rule | testrules-5 | covered | TestRuleSparesWhatAnyBaselineShows |
| plain_flood_loses_rule (--retention) | testrules-5 | covered | TestLimitShortRetentionWithholdsTheRuleOfAUDPFlood |
| port_regressions | testfilters-1 | covered | TestTransfersOnClientPortsHaveNoRule |
| port_regressions (--rare) | testfilters-2 | covered | TestUploadsWithRarePrivilegedPortsHaveNoRule |
| probe_makes_flood_ordinary | testsecond-3 | covered | TestRuleSparesWhatAnyBaselineShows |
| pulses_failover_late_alert | alerts-5 | covered | TestPulsesRenewTheirAlertAndFireNoLateOne |
| pulses_over_traffic_satisfy_for | testfloods-2 | covered | TestPulsesOverOrdinaryTrafficDoNotSatisfyFor |
| ramp_on_quiet_victim | testalerts-1 | covered | TestRuleSparesWhatAnyBaselineShows, TestTinyBaselineAddsNoHarmfulTermToAReflection |
| restart_withholds_rule (--flooded, plain) | testalerts-1, testalerts-3 | covered | TestRuleSparesWhatAnyBaselineShows |
| rule_length_tunnel | alerts-1 | covered | TestNftablesDropsTheFloodAndSparesNormalTraffic |
| rule_length_vlan | alerts-1 | covered | TestNftablesDropsTheFloodAndSparesNormalTraffic, TestRuleSparesWhatAnyBaselineShows |
| rule_shapes | testconnect-11 | covered | TestFlowspecOfSCTPHasPortsOnlyWithAWarning, TestRuleMatchesBehindAnAuthenticationHeader, TestExaBGPParsesEveryFlowSpecification |
| scan_hides_low_port_flood | testcuts-6 | ported | TestLimitScanInTheBaselineTakesTheRuleFromAFloodToLowPorts |
| scan_skips_absent_shard | testlate-7 | covered | TestLateMinuteIsEvaluatedAgainWhenItsShardIsBack |
| second_flood_in_outage | testlate-1 | covered | TestFloodsInAnOutageGetOneAlertBesideADeliveredLateOne |
| separable_flood_refused (--ports, --flags) | testalerts-5 | covered | TestFloodsThatResembleConnectionsHaveRules |
| signature_lost_in_shard_outage | alerts-21 | covered | TestEvidenceIsDrawnAgainAfterAnOutageOfTheFloodedEdges |
| steady_flood_restarts_for | testrules-3 | covered | TestSteadyFloodOnOneEdgeDoesNotRestartFor |
| stuck_alert_idle_edge (plain, --outage) | alerts-4 | covered | TestIdleEdgeIsNotSuspectedOnceTheCarrierAnswers, TestOnlyAnEdgeOfTheEvidenceHoldsAnAlertAfterALongOutage |
| stuck_alert_pulled_rule | alerts-4 | covered | TestUnreadEdgeKeepsOnlyTheRateThatTheOthersLack |
| too_late_summary (plain, --control) | known-32 | covered | TestSpooledFloodFiresLateAndGivesOnlyTheRulesOfItsEdgeAnError |
| upload_crowd_gets_rule | testfloods-1 | covered | TestUploadsFromReservedPortsAreOrdinary |

### core

| Script | ID | Now | Tests |
| --- | --- | --- | --- |
| awaited_exporter_after_restart | testwire-4 | covered | TestRestoredExporterMayChangeItsSenderAfterARestart |
| cache_limit_missing_edges | core-8 | covered | TestMemoryBytesCountsMissingEdges |
| corrupt_log_skips_summaries | testledger-7 | covered | TestCorruptLogEntryIsNotSkipped |
| edge_start_failed_disk | core-6 | kept | edge_disks.edge_starts_and_reports_on_a_full_or_read_only_disk |
| full_disk_segfault | core-7 | kept | coordinator_disks.full_disk_ends_each_start_with_its_error |
| hung_disk_move | testwire-5 | kept | edge_disks.edge_with_a_stalled_disk_follows_two_moves_of_its_region |
| large_packet_loss (plain, --ingest) | core-4 | kept | network.shard_replaces_a_partly_reachable_leader |
| late_summaries_past_limit | known-7 | covered | TestFullLateStoreAcceptsAnEdgeWithinTheDay, TestCompactedLateSummariesAreCountedOnce |
| machine_check_stalled_disk | core-5 | kept | coordinator_disks.machine_check_fails_while_another_members_disk_is_stalled |
| range_during_snapshot | core-1 | covered | TestReadDuringTheInstallationOfASnapshotFails |
| repair_at_documented_disk_size | core-3 | kept | coordinator_disks.corrupt_state_is_replaced_on_a_disk_that_holds_one_state |
| replaced_edge_offline (--return) | testwire-1 | covered | TestRestorationMarksTheOpenEpochOfAReturningExporter |
| retention_after_outage | core-2 | covered | TestCutoffCatchesUpWithABacklog |
| sflow_exporter_file (--corrupt) | testcore-7 | covered | TestDamagedRosterMakesEpochsMissing |
| sflow_exporter_file | testcore-7 | covered | TestNewDataDirectoryExpectsExportersOfTheShard, TestShardKeepsExportersOfEachEdge |
| sflow_exporter_file (--offline) | testcore-7 | covered | TestEdgeHoldsSummariesUntilItHasItsExporters |
| sflow_exporter_file (--offline --healthy) | testcore-7 | covered | TestEdgeHoldsSummariesUntilItHasItsExporters, TestLateRestorationNamesTheEpochsThatLackAnExporter |
| sflow_exporter_file (--move, --move --healthy) | testcore-7 | covered | TestNewShardTakesExportersFromTheLatestFormerShard |
| snapshot_full_disk | core-3 | kept | coordinator_disks.snapshot_that_does_not_fit_ends_the_process_with_its_error |
| truncated_blob_file | core-9 | kept | coordinator_disks.follower_repairs_truncated_blob_files |

### fleet

| Script | ID | Now | Tests |
| --- | --- | --- | --- |
| clone_spool_dropped | testroster-2 | covered | TestRemovedHostIsMissingInTheEpochsOfItsSpool, TestEndedJoinCoversOnlyItsEpochCount |
| cold_start_by_joins | testalloc-2 | covered | TestColdStartByJoinsKeepsTheBudget |
| cold_start_offsets (plain, 3 13, 3 43) | testtools-7 | covered | TestJoinsKeepTheBudget, TestDeclaredStartReachesThePlanner |
| cold_start_offsets (9.6 18.9) | testrules-6 | covered | TestJoinsIntoASpentBudgetGetAnAllowance |
| contract_near_boundary | fleet-23 | covered | TestContractInTheLastSecondAppliesOneEpochLater |
| dead_joins_hold_budget | testfloods-3 | covered | TestHostsThatStopBeforeTheirFirstSummaryReleaseTheBudget |
| delayed_join_request | fleet-15 | covered | TestRepeatedJoinLowersTheFirstEpoch, TestEarlierRepetitionLowersAPendingJoin |
| deleted_map_blocks_edges (plain, --outage) | fleet-6 | covered | TestShardWithoutSummariesAnnouncesNoEarlierCustomerMap, TestUnavailableCustomerMapDoesNotBlockTheNextOne |
| drained_host_weighs_nothing | testprune-2 | covered | TestLostEpochsWaitForTheJoinAndNameTheRemovedEdge |
| dry_run_watch_cost | fleet-13 | covered | TestDryRunFindsAWatchedKeyOnEveryShard |
| egress_customer_dropped | fleet-14 | covered | TestCustomerWithOnlyEgressIsInUse |
| failed_start_forwarded_late | testroster-6 | covered | TestJoinDoesNotOvertakeItsFailedStart |
| failover_forgets_edge_peak | fleet-18 | covered | TestCheckpointRetainsPeaksAboveTheStatedOnes, TestEdgeBudgetHoldsAtTheEdgesOwnPeak |
| failover_lowers_median (plain, --both) | testalloc-4 | covered | TestShardLoadOmitsTheMeanOfAPartlyCountedMinute |
| idle_direction_takes_budget | fleet-12 | covered | TestIdleDirectionIsNotAssumedToHaveLoad |
| idle_first_shard_budget | fleet-3 | covered | TestGrowthKeepsTheBudgetIfTheFirstShardIsIdle |
| idle_shard_takes_budget | fleet-12 | covered | TestIdleShardTakesNoBudget |
| import_ignores_directions | fleet-17 | covered | TestEnrollReportsDirectionsThatAnEdgeKeeps |
| join_at_boundary_partial | testalloc-3 | covered | TestStartingHostGetsItsPlanWhileAnEpochIsMerging |
| join_misses_fleet_target | fleet-9 | covered | TestDeclaredStartCountsAtAPlannedRate, TestStartingEdgeGetsTheLargestWeightThatMeetsTheTargets |
| join_predates_token | fleet-21 | covered | TestHostIsExpectedBeforeItsTokenWasCreated |
| join_with_full_disk | fleet-20 | covered | TestHostThatCannotStoreACredentialIsKnown, TestHostWithoutCredentialIsMissingUntilItsJoinEpochHasEnded |
| late_join_takes_one_sample | testrules-6 | covered | TestJoinsIntoASpentBudgetGetAnAllowance |
| many_leaves | known-42 | kept | capture.two_thousand_hosts_join_and_leave_on_four_busy_cores |
| map_copied_by_every_query | fleet-19 | covered | TestConcurrentReadsCopyACustomerMapOnce |
| name_overlap | fleet-1 | ported | refused-replacement-stays-missing-after-its-join, TestHostWithTakenNameStaysExpectedAfterItsJoin |
| offline_failed_starts | testroster-1 | covered | TestOfflineFailedStartsOfARemovedHostOutlastARestart |
| old_spool_backdates_rejoin | testroster-4 | covered | TestRemovedHostIsMissingInTheEpochsOfItsSpool |
| outage_peak_unknown_to_planner | testalloc-1 | covered | TestPlanKeepsTheEdgeBudgetAtABackfilledPeak |
| outage_peak_unknown_to_planner (--restart) | testalloc-1 | covered | TestPlanKeepsTheEdgeBudgetAtAReportedPeak, TestEdgeReportsItsPeakToEachNewLeader |
| partition_failover_budget | fleet-8 | covered | TestElectionsInAPartitionKeepTheBudget |
| peak_after_failover (--restore) | testalloc-1 | covered | TestPlanKeepsTheEdgeBudgetAtAReportedPeak, TestEdgeReportsItsPeakToEachNewLeader |
| reenrollment_in_partition | fleet-4 | ported | name-that-is-reused-in-a-partition-keeps-its-spool, TestRemovalsThatAShardCopiesLate |
| rejoin_makes_load_unknown (plain, --last-count) | testthird-1, testthird-2 | covered | TestLostEpochsWaitForTheJoinAndNameTheRemovedEdge, TestEndedJoinOmitsEpochsInWhichItsRemovedEdgeIsMissing |
| rejoin_makes_load_unknown (--expired) | testthird-1 | covered | TestEndedJoinWeighsAsTheLoadThatItStates |
| rejoin_peak_unknown_to_planner | testalloc-1 | covered | TestPlanKeepsTheEdgeBudgetAtAReportedPeak, TestEdgeReportsItsPeakToEachNewLeader |
| removal_in_partition | fleet-10 | covered | TestRemovalsThatAShardCopiesLate, removal-of-a-silent-edge-keeps-its-date |
| removed_host_fails_to_start | testroster-1 | covered | TestRemovedHostIsExpectedFromItsFailedStart |
| removed_host_returns | fleet-2 | ported | removed-host-with-a-token-joins-again, TestRemovedHostJoinsAgain |
| removed_host_returns (--clone) | fleet-2 | covered | TestRemovedHostJoinsAgain, TestRemovedEdgeIsToldSoAndListed |
| restart_forgets_budgets | fleet-22 | covered | TestRestartedEdgeKeepsItsPlan |
| restart_on_slow_links | known-39 | covered | TestConnectionOpensOnSlowLink |
| retried_removal | fleet-16 | covered | TestRepeatedRemovalDoesNotSelectARefusedHost |
| scale_out_baseline | fleet-11 | covered | TestTargetsHoldWhenASurgeWithAScaleOutEnds |
| second_failed_start | testroster-3 | covered | TestHostThatLacksACredentialAgainGetsAnotherRecord |
| series_of_expired_region | testrecord-1 | covered | TestSeriesOfARegionWhoseEpochsHaveExpiredIsPartial |
| silent_first_shard | fleet-7 | covered | TestShardWithoutReportsDoesNotBlockTheOthers |
| small_join_misses_target | testrules-4 | covered | TestSmallJoinsKeepTheTargetsUnderTheDefaultBudget |
| stale_failed_start | testroster-7 | covered | TestStartThatFailsBeforeALeaveDoesNotDateTheNextJoin |
| token_lists_wrong_shard | fleet-5 | ported | host-of-a-new-region-is-known-without-the-first-shard, TestTokenPlacesItsRegion |

### guards

| Script | ID | Now | Tests |
| --- | --- | --- | --- |
| alertmanager_secret_prefix | guards-10 | covered | TestErrorPageShowsNoPartOfASecret |
| api_connection_limit | guards-3 | kept | processes.api_clients_do_not_use_up_the_open_files |
| api_unfinished_body | guards-4 | covered | TestUnfinishedBodyTimesOutAndStreamDoesNot, TestHeadersOfUnfinishedRequestsAreLimited |
| contract_tiny_watch | guards-7 | covered | TestWatchWithATinyFloorHasAFiniteError |
| customer_name_joiner | guards-1 | covered | TestJoinerAfterNoBreakSpaceNamesTheSameCustomer |
| dropped_customers | guards-6 | covered | TestManyUnmappedCustomersFitAChange |
| export_many_customers | guards-9 | covered | TestLongAnswerIsPrintedInConstantMemory |
| huge_threshold | guards-5 | covered | TestValidateNamesTheCause, TestStoredThresholdsAreLimited |
| init_invalid_watch | guards-13 | covered | TestCreateNamesInvalidOption, TestWatchThatCannotBeCheckedIsUnknown |
| large_map_second_shard | guards-11 | covered | TestConcurrentReadsCopyACustomerMapOnce |
| noisy_rules | guards-8 | covered | TestContinuousRisesStarveNeitherAStepNorAChangeOfTheRules, TestRuleThatIsNotEvaluatedHasAnError |
| tiny_threshold | guards-2 | covered | TestValidateNamesTheCause, TestQuantumOfZeroEndsItsRounding |
| yaml_empty_list | guards-12 | covered | TestLoadRefusesAmbiguousValues |

### inputs

| Script | ID | Now | Tests |
| --- | --- | --- | --- |
| ambiguity_blocks_alerts | testinputs-2 | covered | TestRangeGivesUndecidedPacketsOnlyToTheirPossibleCustomers, TestOnlyAPullThatReadsCustomersHasTheAmbiguousSamples, TestTableWithoutCustomersHasNoAmbiguousSamples |
| ambiguity_clears_alert | testinputs-1 | covered | TestAmbiguousPacketsDoNotAverageOut |
| ambiguity_lacks_variance | testinputs-5 | covered | TestBoundsAllowForVarianceOfFurtherSegments |
| analyze_cut_captures (--malformed) | testcapture-1 | covered | TestCutOffFieldsWidenOnlyTheCountsThatReadThem, TestEveryCaptureThatLacksAFieldIsCutOff |
| analyze_cut_captures | testcapture-2 | covered | TestCutOffTunnelIsLoss |
| analyze_cut_captures (--egress) | testcapture-5 | covered | TestCutOffAddressesAreLoss |
| analyze_filter_drops_ambiguity | testconnect-2 | covered | TestCustomerFilterAllowsForLaterFragments |
| analyze_overlapping_parts (plain, --hole) | testedge-6 | covered | TestSFlowPartsCountOnceInAnyOrder, TestSFlowPartsShowOnlyTheirGapsInAnyOrder |
| analyze_partial_exits_zero | testclients-7 | covered | TestAnalyzeOfLossyCaptureIsPartial |
| analyze_sflow_order | inputs-19 | covered | TestSFlowPartsCountOnceInAnyOrder |
| analyze_unknown_customer | testfeeds-6 | covered | TestTotalsMarkAnUnknownCustomer |
| audit_after_stall (plain, --restart) | inputs-3 | covered | TestMissedReadingDoesNotWidenNextEpochsMargin |
| big_tcp_in_tunnel | inputs-17 | covered | TestCountsBigTCPInTunnel |
| bridge_announcement_overflow (plain, --tap) | testlinks-2 | covered | TestAuditIncludesDeletedPortAfterManyAnnouncements, TestBridgeIsMissingAfterLostAnnouncements |
| bridge_control_frames | testinputs-4 | covered | TestAuditAllowsForControlFramesAndFloodedCopies |
| bridge_first_ports (plain, --last) | testwire-2 | covered | TestAuditIncludesFirstAndLastPortsOfBridge |
| bridge_moved_port | testwire-3 | covered | TestAuditOmitsEarlierPacketsOfMovedPort |
| bridge_port_changes (--no-deletion) | testconnect-12 | covered | TestAuditFollowsPortsThatJoinAndLeave |
| bridge_port_changes (--return-peer) | testconnect-12 | covered | TestAuditIncludesLastFramesOfVethWhosePeerHasReturned |
| bridge_port_changes | testconnect-12 | covered | TestLossHoldsLastFramesOfVethWithPeerInAnotherNamespace, TestDeletedVethMarksOnlyItsEpoch |
| bridge_starting_ports (--batch=1 --pause=0.2 --add-only, --batch=20 --pause=1.5) | testcatch-1 | covered | TestAuditSurvivesPortChangeDuringAReading, TestAuditSurvivesDeletionThatIsUnderWay |
| collector_early_poll | inputs-20 | covered | TestEmptyBatchBeforeScheduleKeepsEpochComplete |
| collector_retried_run | testclients-3 | covered | TestStartThatFailsOnTheLockDatesTheJoin |
| collector_unset_protocol | inputs-14 | covered | TestPacketWithUndecidedCustomerWidensTheBounds |
| cooked_capture_inner_vlan | testclients-6 | covered | TestParse |
| cut_flags_block_alerts (plain, --live, --live --port, --live --protocol) | testcapture-1 | covered | TestCutOffFieldIsCountedAndIsNoLoss, TestFieldsBeyondTheSnapshotAreCutOffSamples, TestPullAllowsOnlyForCutOffSamplesThatMayMatch, TestTableAllowsOnlyForCutOffSamplesThatMayMatch |
| dead_egress_edge_no_alert | testclients-4 | covered | TestEgressMetricsOutlastTheLastEgressEdge |
| egress_rule_before_nat | testconnect-8 | covered | TestEgressRuleMatchesTheTranslatedAddress |
| egress_rule_before_segmentation (plain, --gso, --control) | testclients-2 | covered | TestEgressRuleThatNeedsSplitPacketsIsNotLoaded |
| excess_with_offload | inputs-4 | covered | TestOffloadedTrafficHidesNoExcess |
| false_shared_address_error | testresend-4 | kept | capture.known_bug_cut_off_packets_to_another_address_give_a_rule_in_bits_an_error |
| fleet_file_repeated_header | testclients-10 | covered | TestConcatenatedFleetFilesEnrollNoHeader, TestFleetFileRefusesUnknownColumnsAndReplacedNames |
| gso_to_tunnel_port | inputs-5 | covered | TestDatagramsToTunnelPortRepeatOnlyTheirOwnHeaders |
| hsflowd_received_multicast | testlinks-1 | covered | TestCountsEachPacketOnceInOneDirection |
| ingress_rule_after_gro | testconnect-6 | covered | TestRuleForFewSourcesDropsMergedSegments |
| leave_unit_keeps_runtime_start | testboot-2 | kept | systemd_units.failed_start_before_a_leave_does_not_date_the_next_join |
| leave_unit_lacks_state_directory | testunits-4 | kept | systemd_units.host_with_a_misspelled_data_directory_leaves |
| map_column_forms (plain, --harmless) | testlinks-4 | covered | TestUnknownColumnIsRefusedUnlessItIsIgnored |
| map_ignores_prefix_columns | testwire-7 | covered | TestUnknownColumnIsRefusedUnlessItIsIgnored |
| map_ignores_restricting_column | testclients-1 | covered | TestUnknownColumnIsRefusedUnlessItIsIgnored, TestOtherSpellingsOfColumnsApply |
| map_without_line_breaks | testclients-8 | covered | TestMapWithoutLineBreaksIsNotAnEmptyOne |
| offload_tcp_flags | inputs-12 | covered | TestSegmentsHaveTheirOwnTCPFlags |
| other_customer_blocks_clearing (plain, --live) | testcuts-2 | covered | TestCutOffPacketsKeepOnlyTheAlertOfTheirKeyFiring |
| ovs_conntrack_egress (plain, --mixed) | testwire-9 | covered | TestCountsEachPacketOnceInOneDirection, TestLimitDropsOfABridgeDegradeItsEgress |
| pcapng_drops_ignored | testclients-5 | covered | TestReadsDeclaredDrops, TestAnalyzeOfLossyCaptureIsPartial |
| pinned_restart_gives_rule_error | testrelay-1 | kept | capture.restart_with_pins_gives_rules_on_pulled_fields_no_error |
| pmacct_direction (plain, --outbound) | testwire-6 | covered | TestSampleWithoutInterfacesShowsNoDirection |
| pull_hides_loss | testinputs-3 | covered | TestThinnedRangeKeepsItsLossBesideAmbiguity |
| repeated_interface_flag | testfeeds-3 | covered | TestSecondValueOfAFlagIsKeptOrRefused |
| rule_on_forwarding_bridge (plain, --netfilter, --drop) | testwire-11 | kept | capture.printed_rule_drops_a_bridged_flood_only_with_the_module_that_it_names |
| sflow_cut_header (plain, --tunnel) | testfeeds-2 | covered | TestCutOffFieldIsCountedAndIsNoLoss, TestEveryCaptureThatLacksAFieldIsCutOff |
| sflow_discards_as_egress | inputs-8 | covered | TestCountsEachPacketOnceInOneDirection |
| sflow_egress_discards | inputs-15 | covered | TestCountsEachPacketOnceInOneDirection |
| sflow_failover | inputs-10 | covered | TestSuccessorReplacesStoppedExporter |
| sflow_idle_port_rate | inputs-18 | covered | TestHighRateLastsAsLongAsItsSource |
| sflow_large_ifindex | inputs-2 | covered | TestCountsEachPacketOnceInOneDirection |
| sflow_listed_lag | inputs-1 | covered | TestListedLAGIsBoundedUntilItsMembersAreKnown |
| sflow_mtu_short_segments | inputs-7 | covered | TestBoundsHoldSegmentsBelowMTU |
| sflow_segment_lengths | testconnect-9 | covered | TestPacketLengthIsUnobservedIfSegmentSizeIsUnknown |
| sflow_shared_identity | inputs-6 | covered | TestSeparatesDevicesThatShareAnAgentAddress, TestTracksLossOfEachStreamOfOneIdentity |
| sflow_short_buffers | testconnect-1 | covered | TestBoundsHoldSegmentsOfShortBuffers |
| sflow_stale_lag_member | inputs-16 | covered | TestPortCountsOnlyWhileItIsAMember |
| shared_address_cut_protocol (plain, --live) | testcuts-1 | covered | TestPacketWithoutProtocolAndPortIsUndecidedAtSharedAddress |
| shared_address_flood_silent | testcuts-3 | covered | TestCutOffFloodToSharedAddressGivesOnlyItsCustomersAnError |
| slow_restart | inputs-11 | covered | TestHandoverCoversRestart, TestRestartKeepsEveryScheduledEpoch |
| small_cut_traffic_blocks_rule (plain, --rates) | testcuts-4 | covered | TestAllowanceOfPortIsAtMostTheCountOfNone |
| stacked_vxlan | inputs-9 | covered | TestRefusesTunnelWithInterfaceThatCarriesIt |
| systemd_shutdown (plain, --stopped, --restart, --reboot) | known-42 | kept | systemd_units.shutdown_counts_the_draining_service_and_leaves |
| udp_rule_after_gro (plain, --forwarding) | testwire-8 | covered | TestRuleForFewSourcesDropsMergedSegments |
| unit_creates_private_parent | testunits-1 | kept | systemd_units.unit_creates_a_usable_parent_of_the_data_directory |
| unit_needs_data_volume | testunits-2 | kept | systemd_units.host_is_counted_although_its_data_volume_fails_to_mount |
| unseen_buffers_bound | inputs-4 | covered | TestLossAllowsForEverySegmentOfUnseenBuffers |
| unseen_with_offload | inputs-4 | covered | TestOffloadedTrafficHidesNoUnseenPackets |
| vxlan_forwarding_database | testlast-2 | covered | TestTunnelBesideAnotherInterfaceRequiresDeclaration, TestRefusesTunnelWithEachPathOfItsRoute |
| vxlan_with_device | testcapture-3 | covered | TestTunnelBesideAnotherInterfaceRequiresDeclaration |
| vxlan_with_device (--stray) | testcapture-4 | covered | TestStrayTunnelSenderLeavesDeclaredInterfacesCounting |
| xdp_second_map | inputs-13 | covered | TestCountsDropsOfProgramThatUsesReplacedMap |
| xdp_second_map (--brief) | inputs-13 | covered | TestEdgeDoesNotSleepWhileDropMapIsAbsent |

### known

| Script | ID | Now | Tests |
| --- | --- | --- | --- |
| bad_sector_stalls_every_epoch (plain, --hang) | testsecond-2, core-6 | kept | edge_disks.slow_disk_delays_no_summary |
| csv_headers_still_ignored | testedge-7 | covered | TestUnknownColumnIsRefusedUnlessItIsIgnored, TestMapWithoutLineBreaksIsNotAnEmptyOne, TestFleetFileRefusesUnknownColumnsAndReplacedNames |
| held_summary_withdraws_after_reboot | testedge-2 | kept | edge_disks.reboot_after_a_read_only_disk_withdraws_no_acknowledged_summary |
| idle_connection_delays_stop | testedge-8 | kept | processes.silent_connections_do_not_delay_a_stop |
| k10_revoked_token_host_unmarked | known-10 | covered | TestOnlyALeakErasesTheHostsOfARevokedToken, TestRefusedHostIsMissingUntilItJoinsOrAnOperatorActs |
| k12_enrollment_with_fast_clock (--stale) | known-12 | covered | TestTwoWrongClocksDateNoEnrollmentLateAndNoRemovalEarly |
| k13_two_wrong_clocks | known-13 | covered | TestOneRightClockConfirmsTheEpochOfAHost |
| k13_two_wrong_clocks (--removal) | known-13 | covered | TestTwoWrongClocksDateNoEnrollmentLateAndNoRemovalEarly |
| k14_offline_edge_wrong_clock (plain, --corrected) | known-14 | covered | TestSummariesOfAnOfflineEdgeCountOnlyIfItsClockWasRight |
| k15_late_conflict_unmarked | known-15 | covered | TestConflictAfterTheRetentionMakesRangesPartial |
| k15_late_conflict_unmarked (--upgrade) | known-15 | covered | TestOtherBytesAfterTheRetentionAreNotAcknowledged |
| k20_assumed_load_exceeds_bound (plain, --no-samples) | known-20 | covered | TestUnmeasuredExporterIsMissingOrBounded, TestUnknownSenderAltersNoCount |
| k23_dead_worker_reads_zero | known-23 | covered | TestStoppedWorkerMakesEpochsMissingUntilRestart |
| k23_dead_worker_reads_zero (--unreported) | known-23 | covered | TestSilentWorkerDegradesTheEdgeAndKeepsOtherCounts |
| k28_late_copy_widens_gap | known-28 | covered | TestGapOfALateChangeDoesNotGrowWithExpiry |
| k2_partitioned_members_adopt_restore (plain, --force) | known-2 | covered | TestStoppedGroupAdoptsAGenerationOnlyOnceThatIsActive, intact-members-adopt-no-forced-one |
| k3_drill_reaches_live_cluster (plain, --single) | known-3 | covered | TestRestoreDrillConnectsToNoCoordinator, TestRestoreDrillReachesNeitherShardsNorAlertmanager, TestEveryMemberOfADrillStaysACopy |
| k3_drill_reaches_live_cluster (--alerts) | known-3 | ported | TestRestoreDrillSendsNoAlertOfItsBackup |
| k44_authority_without_constraints | known-44 | covered | TestBrowserAuthorityVerifiesOnlyTheCoordinators |
| k45_restore_revives_credentials | known-45 | covered | TestSoleShardTakesNoSummaryAndNoJoinBeforeTheConfirmation |
| k46_alertmanager_path_secret | known-46 | covered | TestSecretsNeverShow |
| k6_data_directory_not_synced | known-6 | covered | TestCreateDirectorySyncsEachNewEntry |
| k8_delayed_api_call | known-8 | covered | TestChangeWithoutBaseVersionNeverReachesTheCluster |
| k9_revocation_erases_refused_hosts | known-9 | covered | TestOnlyALeakErasesTheHostsOfARevokedToken |
| kept_epochs_ignore_late_summaries | testqueries-2 | covered | TestKeptEpochCountsLateSummaries |
| lone_clock_condemns_held | testedge-1 | covered | TestOneCoordinatorCannotCondemnHeldSummaries |
| lone_clock_confirms_wrong_edge (plain, --pair) | testsecond-1 | covered | TestOnlyALeaderOrAMajorityOfReadingsConfirmsAClock |
| percentile_upper_with_late_conflict | testqueries-4 | covered | TestPercentileUsesNearestRankAndAllowsForGaps |
| reboot_discards_held_spool | testedge-5 | covered | TestVerifiedClockNeedsNoCoordinatorAfterAReboot |
| removed_edge_load_unknown | testqueries-3 | covered | TestLaterLoadOfARemovedEdgeOutlastsItsSummariesAndARestart |
| slow_clock_reboot_withdraws | testedge-4 | covered | TestSummariesOfAnOfflineEdgeCountOnlyIfItsClockWasRight, TestReplacementWithASlowClockSendsNoEpochOfItsPredecessor |
| start_read_error_drops_spool | testedge-3 | kept | edge_disks.transient_read_error_at_the_start_keeps_the_spool |

### operator

| Script | ID | Now | Tests |
| --- | --- | --- | --- |
| alert_names_wrong_customer | testmerge-4 | covered | TestCustomerRulesIgnoreCountsUnderAnUnknownMap |
| backup_of_copy_is_stale | testadmin-7 | covered | TestCopyRefusesABackup |
| confirm_before_edges_dial | operator-5 | covered | TestConfirmationWaitsUntilEveryEdgeCanHaveDialed |
| dead_learner_blocks_restart | testoperator-8 | covered | TestRestartNeedsEveryMemberBesideALearner |
| edge_never_finds_new_leader (plain, --stopped) | operator-8 | covered | TestEdgeFindsALeaderAtAnAddressThatAFollowerAnnounces, TestEveryMemberAnnouncesTheAddressOfAReplacement |
| edge_never_finds_new_leader (--restore) | operator-8 | covered | TestRestoredLeaderAnnouncesItsCurrentAddress |
| edge_scope_ignores_lost_life | testrejoin-3 | covered | TestEdgeScopeIsMarkedWhereALostHostMayHaveHadItsName |
| exporters_after_move_back | testunits-move | covered | TestShardTakesNewerExportersAfterARegionReturns |
| forced_member_stays_copy | operator-10 | covered | TestCopyEndsOnlyWhenTheSilentOlderMemberIsReplaced |
| interrupted_import_revives_token | testfilters-5 | covered | TestInterruptedEnrollmentRevivesNoTokenOfARemovedEdge |
| invalid_config_hides_host | testops-2 | covered | TestHostWhoseConfigurationIsRefusedIsMissingUntilItLeaves |
| join_token_after_new_authority | operator-12 | covered | TestProceduresNameEachFileToEdit |
| joined_edge_fails_on_read_only_disk | testops-3 | kept | edge_disks.joined_edge_restarts_on_a_read_only_disk |
| leave_races_with_summary | testunits-dates | covered | TestEveryShardCountsTheSummaryThatHasDelayedALeave |
| leaving_host_never_repeats_join | testrejoin-1 | covered | TestLeavingHostRepeatsALostJoin |
| leaving_host_never_repeats_join (--same-epoch) | testrejoin-2 | covered | TestBlindSpanMarksEveryScopeFromTheBackupThroughTheConfirmation |
| lost_join_never_rejoins | testadmin-1 | covered | TestLostJoinIsRepeatedAfterTheConfirmation, TestHostRepeatsALostJoinAndDeliversItsSpool |
| lost_join_never_rejoins (--crash) | testadmin-1 | covered | TestRestartedHostRepeatsALostJoinAndDeliversItsSpool, TestStoppedHostRepeatsALostJoin |
| old_backup_loses_retention | testadmin-8 | covered | TestRestoreOfABackupThatNamesNoClusterNeedsTheRetention |
| old_backup_stalls_ranges (plain, --regions) | testadmin-6 | covered | TestEpochsWithoutSummariesShareACommand, TestNewEpochsAreCountedBeforeAnOutageIsRecorded |
| overlapping_backups (--kill) | testlinks-3 | kept | processes.overlapping_and_killed_backups_harm_no_other_file |
| refused_file_hides_host | testunits-3 | kept | failed_starts.host_with_any_refused_configuration_is_enrolled |
| reissue_drops_init_retention | testreplica-1 | covered | TestReissuedMachinesFallBackToTheRetentionOfInit |
| reissue_resets_retention | operator-4 | covered | TestReplacedMachinesKeepARaisedRetention |
| removed_host_on_read_only_disk | testops-3 | kept | edge_disks.removed_host_on_a_read_only_disk_stays_missing |
| repeated_removal_hits_new_edge | testoperator-3 | covered | TestConfirmationObjectsToTheRemovalOfARecoveredEdge |
| replace_all_machines | testadmin-4 | covered | TestJoinDialsTheLearnedAddresses |
| replaced_leader_unpaced_cutoff | testreplica-5 | covered | TestCutoffIsPacedOnAMemberThatStartedEmpty |
| restore_blinds_customer_rules | testagain-2 | covered | TestCustomerRulesIgnoreCountsUnderAnUnknownMap |
| restore_forgets_reenrollment_gap | operator-7 | covered | TestLostReenrollmentStartsAtTheRemoval |
| restore_loses_departed_host | testadmin-2 | covered | span-covers-a-host-that-came-and-left |
| restore_loses_join_token | testoperator-9 | covered | TestSoleShardTakesNoSummaryAndNoJoinBeforeTheConfirmation |
| restore_of_other_cluster | testoperator-4 | covered | TestRecoveryCommands, TestShardWithAnotherClustersDataChangesNoOtherShard |
| restore_onto_moved_machine | testreplica-4 | kept | processes.restore_by_the_manual_works_on_reissued_machines_with_a_new_address |
| restored_copy_takes_summaries (plain, --three) | operator-3 | covered | TestForcedMemberBesideAQuorumConfirmsNothing, restore-beside-a-quorum-stays-a-copy |
| restored_leader_sends_stale_addresses (plain, --one-shard) | testoperator-1 | covered | TestRestoredLeaderAnnouncesItsCurrentAddress |
| reused_address_answers_for_other_shard | testoperator-5 | covered | TestCoordinatorAtAReusedAddressAnswersForNoOtherShard |
| reused_name_before_upgrade | testpass-1 | covered | TestEveryShardAdoptsTheStartOfANameThatWasReusedBeforeTheUpgrade |
| rotated_host_discards_spool | testrejoin-6 | covered | TestRotatedCredentialHasTheFirstEpoch |
| rotation_reissues_same_token (plain, --import) | testadmin-3 | covered | TestTokenOfAMovedCredentialIsNeverIssuedAgain |
| shard_lost_without_backup (plain, --shared) | testadmin-lead | covered | TestShardWithoutABackupMarksItsLostHistory, empty-shard-replaces-a-lost-one, empty-shard-regains-its-history |
| slow_link_deposes_leaders | testreplica-2 | covered | TestLeaderWaitsForALargeEntryOnSlowLinks, TestSlowTransferOutlastsTheKeepaliveTimeout |
| slow_link_deposes_leaders (--rate=80000, --rate=80000 --follower, --rate=40000 --follower) | testlinks-5 | covered | TestProposalTimeoutGrowsWithTheCommand, TestRepeatedUploadSkipsTheStoredChunks |
| split_ignores_undated_update | testtools-1 | covered | repeated-updates-make-no-complete-answer-wrong, TestBlindSpanMarksEveryScopeFromTheBackupThroughTheConfirmation |
| status_of_empty_member | testadmin-9 | covered | TestStatusPrefersACoordinatorThatKnowsItsMembers |
| unjoined_leave_keeps_start | testrecheck-1 | covered | TestLeaveBeforeTheFirstJoinForgetsOnlyAStartThatItReports |
| unprivileged_run_enrolls_healthy_host | testboot-1 | kept | failed_starts.known_bug_another_user_who_reads_the_token_adds_a_refused_host |
| unreadable_directory_hides_host | testunits-5 | kept | failed_starts.host_whose_data_directory_belongs_to_another_user_is_missing |
| unrecorded_start_is_forgotten (plain, --syntax-error, --syntax-error --without-runtime-directory, --without-runtime-directory) | testops-6 | kept | failed_starts.join_is_dated_from_a_start_that_left_no_record_in_the_data_directory |
| update_after_two_moves | operator-1 | ported | update-after-two-moves-keeps-every-epoch, TestUpdateAfterTwoMovesIsNotRedated |
| update_after_two_moves (--out) | operator-1 | covered | TestUpdateAfterTwoMovesIsNotRedated, TestUpdateAppliesFromTheNextEpochAfterSeveralMoves |
| widened_dates (plain, --restore) | testunits-dates | ported | narrower-dates-do-not-hide-spooled-summaries |
| wrong_shard_number | operator-6 | covered | TestMemberWithAnotherSharedValueStopsBeforeItJoins |

### queries

| Script | ID | Now | Tests |
| --- | --- | --- | --- |
| alert_split_bound_misses | testranks-1 | covered | TestAlertAllowsForTheSamplingOfASplitPrefix |
| api_accepts_missing_required | testfeeds-5 | covered | TestInvalidChangesNeverReachTheCluster |
| byte_share_uses_packets | queries-1 | covered | TestShareIsInTheMeasureOfTheAnswer |
| count_sketch_changes_omits_key | testcore-13 | covered | TestKeyThatIsNoCandidateCanHaveAllUnlistedTraffic |
| csv_hides_omitted_keys | testclients-9 | covered | TestCSVStatesOmittedKeys |
| derived_field_refused_without_first_shard | queries-11 | covered | TestDerivedFieldIsAnsweredWithoutTheFirstShard |
| derived_triple_counts_zero | queries-5 | covered | TestRangeCountsADerivedKeyThatIsADigest |
| dropped_customer_unmarked | queries-9 | covered | TestRankingWithADroppedCustomerIsPartial, TestDroppedCustomerHasNoTrend |
| edge_byte_bounds_miss | queries-6 | covered | TestEachClassOfKeyIsValid, TestByteBoundsOfOneEdgeAllowForRareLongPackets |
| flood_in_delivery_outage | testfeeds-1 | covered | TestFloodThatEndsWhileAlertmanagerIsDownIsNotifiedLate |
| full_list_omits_split_prefix | testranks-2 | covered | TestFullRankingStatesThatASplitPrefixCanReplaceItsRow, TestFullChangesStateThatASplitPrefixCanReplaceTheirRow |
| late_split_flood_has_no_error | testranks-3 | covered | TestLateFloodFromASplitPrefixGivesItsRuleAnError |
| loss_alert_reads_as_key_rate | testfeeds-4 | covered | TestEveryFormMarksTheRateOfALossAlert |
| new_edge_reads_as_rise | queries-12 | covered | TestUnknownLoadGivesNoTrend, TestNewEdgeWeighsAsMuchAsItsLaterLoad |
| paused_shard_series | testqueries-5 | covered | TestRangeDoesNotWaitForAShardWithoutAQuorum |
| pulled_percentile_short_step | queries-13 | covered | TestStepThatIsRetainedInPartIsOneGap |
| pulled_series_starves | queries-4 | covered | TestEqualRoundsOfOneClientWaitTogether |
| range_ranking_replaces_epoch_ranking | queries-8 | covered | TestRankingOfSeveralShardsIsFull |
| series_min_coverage | queries-2 | covered | TestSeriesShareWeighsEachStepByItsTraffic |
| sharded_range_top_drops_rows | queries-7 | covered | TestRankingOfSeveralShardsIsFull |
| since_breaks_first_period | queries-3 | covered | TestRangeStartsWithinThePeriodOfACorrectedFirstEpoch |
| slow_range_marks_shard_unreachable | queries-14 | covered | TestRangeWaitsForASlowShard, TestRangeOfAnotherShardHasMostOfTheRequestsTime |
| stale_load_share | testqueries-1 | covered | TestFollowerWeighsAMissingEdgeByItsLastLoad |
| top_omits_split_prefix | testdates-1 | covered | TestRankingStatesWhatASplitPrefixCanHide, TestChangesStateWhatASplitPrefixCanHide, TestRuleStatesWhatASplitPrefixLeavesUncertain |
| unknown_customer_unmarked | queries-10 | covered | TestUnknownCustomerIsMarkedInEveryFormat |

### record

| Script | ID | Now | Tests |
| --- | --- | --- | --- |
| added_shard_prunes_billed_edges | testledger-1 | covered | TestShardWithoutExpiredReportsKeepsRecordsForTheLongestRetention |
| age_uses_local_clock | testcore-2 | covered | TestAgeCountsBackFromTheShardClockOnce |
| as_of_breaks_first_period | testcore-14 | ported | range-starts-at-a-corrected-first-epoch, TestRangeStartsWithinThePeriodOfACorrectedFirstEpoch |
| as_of_breaks_first_period (--hour) | testcore-14 | covered | TestRangeStartsWithinThePeriodOfACorrectedFirstEpoch |
| as_of_excludes_earlier_summaries | testledger-6 | covered | TestGapsOfAnotherEdgeOfTheNameAreNotCounted |
| as_of_is_repeated | testledger-8 | covered | TestDateThatIsInForceOverwritesNothing |
| as_of_is_repeated (--enrolled-again) | testledger-9 | covered | TestRepeatedEndDoesNotEraseTheNextEdgeOfTheName |
| as_of_without_effect | record-2 | covered | TestRemovalsThatAShardCopiesLate, removal-of-a-silent-edge-keeps-its-date |
| backdated_add_in_partition | testcore-3 | covered | TestShardWithoutTheFirstMarksTheEpochsAfterARecentRemoval |
| backdated_add_in_partition (--immediate) | testcore-3 | covered | TestBackdatedEnrollmentOutlastsTheRefreshOfAnUnreachableShard |
| cut_off_shard_serves_stale_catalog | testledger-4 | covered | TestCutOffShardRefusesToListItsCopyOfTheCatalog |
| cut_off_shard_shows_empty_region | testscans-4 | covered | TestRegionWithoutARowIsPartialIfTheRosterIsUnconfirmed |
| delivered_alert_is_repeated | testscans-3 | covered | TestDeliveredFiringIsNotRepeatedIfTheNextPostFails |
| directions_after_two_moves | testcore-16 | covered | TestUpdateAppliesFromTheNextEpochAfterSeveralMoves |
| edge_forgets_clock_offset | testcore-1 | covered | TestClockOffsetOutlastsTheStreamsThatShowedIt |
| edge_forgets_clock_offset (--step) | testcore-1 | ported | TestClockStepDuringAnOutageMakesTheLaterEpochsMissing |
| election_applies_lowered_threshold (plain, --outage) | testscans-2 | covered | TestReturningShardAppliesALoweredThresholdOnlyIfItHasGainedASummary |
| emptied_region_gives_rule_error | testrelay-2 | covered | TestScopeThatGainsAnEdgeHasNoError |
| fast_clock_confirms_roster | testcore-9 | covered | TestRefreshUnderAClockThatWasAheadConfirmsNoEpoch |
| flapping_shard_alerts (--retention 1m --kill) | testtail-1 | covered | TestExpiredEpochOfAReturningShardIsAnErrorOnlyIfItHasGainedASummary |
| fleet_view_short | record-6 | covered | TestFleetViewMissesAShardThatHasDeletedTheEpoch |
| late_arrival_is_forgotten (plain, --leader-change) | testbook-3 | covered | TestNewLeadersFindAFloodThatWasSpooledInAnOutageOfTheFirstShard |
| late_edge_blames_restarted_edge | testscans-5 | covered | TestEdgeWithoutSamplesIsNoErrorIfItsTableIsCalm |
| late_summary_keeps_no_summary_reason | testfinal-1 | covered | TestGapThatLateSummariesLeaveHasItsOwnReason |
| leader_link_hides_burst | testbook-5 | covered | TestWindowRuleFiresWhileTwoLeadersCannotReachEachOther |
| leader_link_hides_burst (--long) | testbook-6 | covered | TestPolledQueriesOutlastAnOutageAndOverrideStoredOnes |
| leader_link_hides_late_flood | testscans-1 | covered | TestSpooledFloodFiresWhileTwoLeadersCannotReachEachOther, TestFollowerForwardsRevisionsToItsLeader |
| leader_read_error_stalls_history | testcore-10 | covered | TestFailedReadStopsTheMember |
| lone_coordinator_clock | testcore-12 | covered | TestCoordinatorWithoutAQuorumCannotCondemnTheClock |
| long_outage_hides_burst | testbook-6 | covered | TestPolledQueriesOutlastAnOutageAndOverrideStoredOnes, TestQueriesOutlastARestartWithoutTheFirstShardUntilTheirRemoval |
| mixed_direction_error | testlate-2 | covered | TestDirectionErrorNamesAnEdgeThatMayCountIt |
| move_with_hung_leader | record-4 | covered | TestHungLeaderStaysSupersededAfterAMove |
| old_shard_starves_backfill | testcore-15 | covered | TestRefusedSummariesDoNotStarveNewerOnes |
| partition_hides_flood | testdates-2 | covered | TestShardThatIsAbsentForHalfAnHourGivesTheRuleAnError |
| percentile_omits_empty_steps | testledger-3 | covered | TestStepWithoutAnEdgeIsASampleOfZero |
| reenrollment_loses_spool | record-8 | ported | name-that-is-reused-in-a-partition-keeps-its-spool, TestRemovalsThatAShardCopiesLate |
| refined_top_omits_keys | testjournal-1 | covered | TestRefinedRankingOfRoundingNoiseMayOmitKeys |
| refused_host_erased | record-1 | ported | refused-replacement-stays-missing-after-its-join, TestHostWithTakenNameStaysExpectedAfterItsJoin |
| repeated_alert_has_cleared_rate | testbook-4 | covered | TestNewLeaderRepeatsAnUnsentAlertWithTheRateAtWhichItFired |
| repeated_since_moves_date | testcore-5 | covered | TestAgeCountsBackFromTheShardClockOnce |
| restart_hides_unpushed_flood | testbook-2 | covered | TestLateEdgeWithoutSamplesIsAnErrorOnlyIfItsTotalCouldFireTheRule |
| restore_after_compaction | compaction-1 | ported | restore-follows-a-compaction-of-the-catalog |
| restore_loses_late_join | record-11 | covered | TestRestoreKeepsAnswersPartialUntilTheRosterIsConfirmed, TestLostJoinIsEnrolledFromItsFirstAttempt |
| restore_repeats_alerts | testlate-3 | gone | TestRestoreEvaluatesEveryMinuteSinceTheBackup, TestLimitRestoreRepeatsAnAlertSinceTheBackup |
| restore_skips_outage_flood | testfollow-2 | covered | TestFloodFiresLateIfARestoreEndsTheOutageAfterAnotherShardsNewTerm |
| shardless_false_errors | testlast-3 | covered | TestEpochBeyondAPullIsAnErrorOnlyIfItsScopeHasGainedASummary, TestUnreachableShardIsAnErrorOnlyForTheWindowRulesOfItsEdges |
| shardless_false_errors (--cut) | testlast-3 | ported | TestCutOffShardGivesNoErrorToTheRulesOfAnotherShard, TestEpochBeyondAPullIsAnErrorOnlyIfItsScopeHasGainedASummary |
| share_after_leader_change | record-9 | covered | TestLoadOfAMissingEdgeOutlastsItsSummariesAndARestart |
| share_after_move_back | testbook-8 | covered | TestFollowerWeighsAMissingEdgeByItsLoadOnAnotherShard |
| since_breaks_ranges | record-3 | covered | TestRangeStartsWithinThePeriodOfACorrectedFirstEpoch |
| since_cannot_be_corrected | testprune-1 | covered | TestStartBeforeHistoryCanBeCorrected |
| since_misses_cut_off_shard (plain, --after-failure) | testledger-2 | covered | TestEarlierStartFailsUntilEveryShardHasIt, TestShardWithoutTheFirstMarksAnnouncedEpochsUntilTheAnnouncementExpires |
| since_stalls_history | record-5 | covered | TestBackdatedEnrollmentDelaysNoChangedEpoch |
| slow_clock_withdraws_summaries | testcore-4 | covered | TestReplacementWithASlowClockSendsNoEpochOfItsPredecessor |
| slow_probe_hides_clock_offset | testcore-8 | covered | TestSlowReplyDoesNotHideAnOffset |
| spool_transient_read_error | testcore-6 | kept | edge_disks.transient_read_error_in_a_backfill_keeps_the_spool |
| spooled_flood_after_shard_restore (plain, --down) | testfollow-3 | covered | TestFloodIsNotifiedLateAfterItsEpochHasLostSummaries, TestFloodIsNotifiedLateIfAnotherShardStopsInTheSameStep |
| stale_member_hides_late_flood (--short, --short --hung-disk) | testbook-1 | covered | TestOnlyTheLeaderListsRevisions |
| swallowed_blob_panic | testcore-11 | kept | coordinator_disks.follower_repairs_blob_files_with_corrupt_footers |
| time_after_last_edge | testjournal-2 | covered | TestEarlierTimesAreAnsweredAfterTheLastEdgeHasLeft |
| token_for_new_region | record-7 | covered | TestTokenPlacesItsRegion, TestTokenOfEarlierReleaseMayListTheFirstShard |
| unreached_follower_empties_pulls | testbook-7 | covered | TestAdminPullsAnotherShardThroughItsLeader |
| upgrade_expires_retained_reports | testprune-3 | covered | TestSnapshotThatDroppedNothingExcludesNoTime |
| upgrade_repeats_alerts | testlate-4 | covered | TestLateMinuteDoesNotRepeatAnAlertOfThePreviousRelease |
