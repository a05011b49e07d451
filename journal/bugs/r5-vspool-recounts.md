# What a recount lost

The tester of the changes to the spool found these in [recounts](../recounts.md), before their release.

## A pull named the wrong reason

`TestFaults/catalog_and_pulls` failed: a pull by customer named a recounted edge with `field_not_observed`. Its samples have the previous map, so the edge now states `configuration_mismatch`, which a coordinator accepts from it. One of 069217c1 shows `pull_mismatch`. The test is `TestCutOffEdgeCountsUnderTheMapThatItGetsLate`.

## A flow without ports had the bound of one packet

A NetFlow edge started while its coordinator was down, and received 40,000 packets in flows without ports, for an address that two customers share. The complete bill had an upper bound of 30 for each, and 60,085 without the outage. The input adds an ambiguous sample for each sampled packet of such a flow, and the recount added one for the flow. It now divides the flow's packets by the exporter's rate. The test is `TestUndecidedFlowRaisesTheBoundsByEachSampledPacket`.
