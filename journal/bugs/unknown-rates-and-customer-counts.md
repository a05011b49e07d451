# Metrics gave 0 for unknown rates, and the count of customers included dropped ones

**Found by** the review of the clients and connectors, as leads without a script.

**Symptoms.** With no edge covered, the rates of the fleet and of watched keys were 0, while those of regions were absent. After a map had replaced two of five customers, `customers set` and `status` reported seven.

**Causes.** Only `writeRegions` tested for a covered edge. A map keeps the names of dropped customers so that their IDs stay unique, and both reports gave the number of names.

**Fixes.** A partial answer without a covered edge writes no rate. Both reports subtract the unmapped customers. The stored count is unchanged, since it bounds the IDs.

**Tests.** `TestMetricsEqualTheAnswersAndVanishWithThem` and `TestCustomerCountOmitsDroppedCustomers`.
