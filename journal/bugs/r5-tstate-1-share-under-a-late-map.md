# tstate-1: `--min-coverage` ignored the traffic that a late map leaves out

**Found by** the tester of the changes to the catalog and the store, on real processes.

**Symptom.** An edge was cut off during `customers set`, and dropped one packet in each batch. `export --min-coverage 99%` exited with 0, stated that 99.99% of the traffic was counted, and billed 0 for the customer with 99.9% of it. Release 069217c1 exits with 3. Without the drop, a late edge with 0.1% of the traffic failed every such limit for its "unknown load".

**Cause.** The fix of [late maps](r5-core-1-core-6-core-12-leads-2-late-map.md) made such an edge degraded, and left all its traffic in the counted share. Only the reason `configuration_mismatch` marked the share as a guess. An edge has one reason in an epoch, and counted loss had precedence.

**Fix.** The omitted traffic is uncounted in the share, whatever the reason, and a late map no longer sets `load_unknown`. For a member of a bundle that is its whole load, and for a period that a cut-off shard has recorded, the table's total. An answer of unchanged customers without another gap keeps the share 1.

**Tests.** `TestReassignedTrafficIsUncountedBesideCountedLoss`, and the shares in the three scenarios `*-costs-only-the-changed-customers`.

**A regression of that fix.** If another gap made the answer of an unchanged customer partial, its share also lacked the other customers' omitted traffic: 0.27 for a true 0.88. A shard sent only the sum of its uncounted traffic. It now sends and stores the reassigned part too, which such an answer counts. `TestLateMapLeavesTheBoundsAndTheShareOfAnUnchangedCustomer` shows it.

**Rejected.** Giving the late map precedence over counted loss would make an unchanged customer's answer complete despite that loss.
