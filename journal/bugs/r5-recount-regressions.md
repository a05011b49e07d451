# What a recount lost

The tester of the changes to the spool found these in [recounts](../recounts.md), before their release.

## A pull named the wrong reason

`TestFaults/catalog_and_pulls` failed: a pull by customer named a recounted edge with `field_not_observed`. Its samples have the previous map, so the edge now states `configuration_mismatch`, which a coordinator accepts from it. One of 069217c1 shows `pull_mismatch`. The test is `TestCutOffEdgeCountsUnderTheMapThatItGetsLate`.

## A flow without ports had the bound of one packet

A NetFlow edge started while its coordinator was down, and received 40,000 packets in flows without ports, for an address that two customers share. The complete bill had an upper bound of 30 for each, and 60,085 without the outage. The input adds an ambiguous sample for each sampled packet of such a flow, and the recount added one for the flow. It now divides the flow's packets by the exporter's rate. The test is `TestUndecidedFlowRaisesTheBoundsByEachSampledPacket`.

## Watched keys were rounded

Four edges were cut off during a change of the map. A watched prefix and an unchanged watched customer, each of 6,400 packets with a target of 10%, got bounds such as 1,258 to 20,491. Without the change they got 5,550 to 6,725. The record had only the quantum, and now also has the watched keys. For the same reason, an edge with a key list now records the quantum of its listed keys; that was found by reading. A recount can still compact a watched key in a table of very many keys. The test is `TestRecountDoesNotRoundAWatchedKey`.

## The totals of interfaces were dropped

Once the spool is half full, a recount may not grow, and each direction got an equal share of the first summary's size. The totals of 3,000 interfaces did not fit that, and the epoch was `field_not_observed`. The limit now always leaves room for them. The test is `TestRecountWithoutRoomToGrowKeepsTheInterfaces`.

## A flood took memory for a record that was discarded

An edge without a leader, with 3.2 million packets an epoch to random destinations, took 195 MB more than one of 069217c1, which took 114 MB. It grouped every sample before it found the record too large. It now stops when the least possible size passes the limit, and takes about 75 MB more. The test is `TestEncodingOfRandomDestinationsStopsAtTheLimit`.

## The cost of a failover

With four edges of 800,000 packets an epoch on a loaded machine, the leader was killed 10 ms before a boundary, eight times. The epoch was complete after a median of 0.22 s, and 0.10 s in 069217c1. With relays, it was 0.47 s and 0.33 s. The release deletes its records before the edge sends, which could be deferred.
