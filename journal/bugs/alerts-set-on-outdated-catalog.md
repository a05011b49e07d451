# `alerts set` returned success and changed nothing

**Symptom.** Rules were set on one coordinator, and other rules right afterwards on a lagging follower of a further shard. The second call succeeded, and the first rules stayed. It happened in three of three attempts.

**Cause.** A change carries the version of the rules that its coordinator has read, and the first shard drops one that another has overtaken. That version came from the stored alerts, which adopt new rules only in the next step, and from the local copy of the catalog, which had no barrier. While the rules were part of the stored alerts, the read was linearizable.

**Fix.** The route waits for the newest catalog, as the reads of the catalog do. A coordinator that cannot copy it refuses the call.

**Test.** `TestCoordinatorWithAnOutdatedCatalogLosesNoConfirmedRules`.
