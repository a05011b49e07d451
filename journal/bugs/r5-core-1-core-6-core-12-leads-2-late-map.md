# core-1, core-6, core-12, leads-2: a late customer map cost every count by customer

**Found by** the testers of a summary's path and of the leads. core-6 was known as K7.

**Symptom.** After `customers set` beside a cut-off edge or shard, or a paused relay, those edges stayed `configuration_mismatch` for good, also for unchanged customers. The manual's update of edges after a recovery at new addresses had the same effect on the whole fleet.

**Cause.** A table of another map was left out whole. An edge that had a schema without its map, or maps without a configuration, counted under the empty map. The manual told the operator to delete that configuration.

**Fix.** See [Late customer maps](../late-customer-maps.md). An edge counts under its previous map, or its newest stored one, until the prescribed one arrives. History reads a period that a cut-off shard has recorded under an earlier map in the same way. The manual no longer has that step.

**Tests.** The scenarios `late-map-costs-only-the-changed-customers`, `late-map-of-a-site-costs-only-the-changed-customers` and `map-that-outlasts-the-retention-costs-only-the-changed-customers`; `TestCompareOwnersHasEveryPacketThatChangesItsCustomer`, `TestLosingIDsFollowEveryMapThatAnEdgeMayHave`, `TestEdgeCountsUnderItsPreviousMapUntilTheNextArrives`. The model no longer excuses a gap for an earlier map, except for samples, the empty map and recoveries.

**Cost.** Two bitmaps for each map in the catalog, from feature version 5. A summary under an earlier map has its customer tables decoded once more.

**Not fixed.** An edge that has never had a map (leads-3) has no counts by customer to convert.
