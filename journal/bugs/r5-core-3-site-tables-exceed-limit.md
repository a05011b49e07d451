# core-3: a relay gave up the targets when a site's tables exceeded 2 MiB

The tester of the core found it. Ten edges with 40,000 exact prefixes each met their target directly, and none did behind a relay. `bundle.Seal` rounded the sum to the format's limit, and `status` named nothing.

`SealGroups` now halves a group whenever that limit has raised its quantum, down to single edges, which send their own summaries. The parts share the site's variance as any partial bundles do. The decision follows from discarded trial encodings, so it does not select among the counts that are sent.

A bound from the feeds' sizes would need no second seal, but keys repeat among edges, so it would split ordinary sites many times over. The cost is one more pass over the feeds for each halving, only on such sites. `TestSiteIsSplitBeforeItsTablesAreCoarsened` fails without it.
