# fixes-2: a name that was enrolled again kept its labels on some shards only

**How it showed.** Of two catalogs with equal changes, one pruned a removed edge, and then both enrolled its name again. Only the other had the earlier labels, so the shards selected different edges for one filter.

**Cause.** An enrollment inherited whatever labels the applying shard still had for the name, and shards prune independently.

**Fix.** From feature version 4, the first shard writes the name's label sets into every enrolling change (`InheritedLabels`), and they replace those on each shard before a join token's labels apply. The sets include those of interfaces, the declared ones and the previous token's. Clearing the labels only if the first shard lacks them would not repair a shard that has pruned first.

`Prune` also left `LabelVersion` unchanged, so a cached selector could apply deleted labels to the name's next edge. It now raises that version.

**Tests.** `TestEnrollmentDecidesLabelsOnEveryShard` (both orders of pruning), `TestInheritedLabelsNeedFourthFeatureVersion`, `TestEnrollmentCarriesLabelsOfEarlierEdge`.
