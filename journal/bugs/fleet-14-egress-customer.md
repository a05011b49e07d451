# fleet-14: `customers set` dropped a customer with only egress, without `--confirm`

**Found by** the review of the control plane, with [`egress_customer_dropped.py`](../process-tests.md).

**Cause.** `findUsages` queried only the default direction. **Fix.** It queries both.

**Test.** `TestCustomerWithOnlyEgressIsInUse`, which also checks that a shard whose edges count no egress does not make an unused customer need a confirmation. **Cost.** Two more queries in an upload that drops customers.
