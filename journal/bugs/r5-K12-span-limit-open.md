# K12: beyond 256 spans, good epochs get `late_evidence` (open)

Known from the manual. It marks too much, and never too little.

No fix was built. Exact marks for the 397 days of history take up to 3.4 million bits, or 430 kB, for each edge, in a catalog that every shard copies and an edge repeats every ten minutes. A higher limit only moves the problem, and changes a replicated command.

Fewer events now take a span: the epoch of an sFlow agent's restart, and the silence of an idle stream within `silence_timeout`, have [their own mark](r5-inputs-17-silent-exporter-drops-the-others.md) or none.

The test is `TestKnownBugSpansBeyondTheMaximumMarkTheEpochsBetweenTwo`.
