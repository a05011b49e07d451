# model-4: a late map made the total partial

**Found by** the model, in the seeds 600279 and 602048.

**Symptom.** A percentile of the fleet's total had the exact estimate, yet was partial with a share of 0.17 and an upper bound of 1.8 times the estimate. `--min-coverage` would refuse it.

**Cause.** A series without a key reads the total of the table by customer, which no map changes. It was given the loss and the coverage of a changed customer.

**Fix.** `Request.IsScopeTotal` makes such an answer unaffected, like one about unchanged customers.

**Wrong guess.** It was first taken for the share of a host that has an earlier one's name, which was a fault of the model in the seed 600006.

**Test.** `TestLateMapLeavesTheBoundsAndTheShareOfAnUnchangedCustomer`. The model now allows the total no wider bound either.

**Cost.** None.
