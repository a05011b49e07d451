# uclients-3: one lost sFlow datagram failed `--min-coverage` for good

**Found by** the tester of clients, on real processes.

**How it showed.** An agent with under 1% of the traffic lost one datagram across a boundary. `export --min-coverage 90%` then exited with 3 for every period with that epoch, where 069217c1 exits with 0.

**Cause.** sFlow edges now amend such an epoch with `late_evidence`, and an amendment stated no size, so the load was unknown.

**Fix.** A span has `lost_packets`, which an sFlow edge sets for a gap in its datagrams. If all of a period's spans have one, the share is known. The next epoch counts the same loss, so only a period that ends before it adds the span's. Spans that an edge repeats are joined by their maximum, and separate ones by their sum. A percentile still takes the step as a gap, since no bound has that loss.

**Rejected.** Weighing an amended epoch like a missing edge needs no new field. It would have made this datagram cost a whole edge-epoch, a sixth of the tester's period.

**Tests.** `TestAmendmentWithAKnownLossLeavesTheShareKnown`, `TestRepeatedSpansStateEachLossOnce`, `TestGapOfAQuietAgentAmendsTheEpochsSinceItsPreviousDatagram`.

**Cost.** A field in three messages and in the catalog, stored from feature version 5. A restart, a change of rate and every amendment of a NetFlow edge still give `load_unknown`, as the latter did in 069217c1.
