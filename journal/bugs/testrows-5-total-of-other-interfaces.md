# testrows-5: the total from rows included the interfaces that a filter rejects

**How it showed.** 400 queries were compared between a pull and rows, on exact traffic. With `--interface` or an interface's label, the counts were equal, but `total` was that of the whole edges. A key's share fell from 67% to 40% when the range became too old for a pull.

**Cause.** A section has only the totals of its edge.

**Fix.** Under such a filter, a second scan sums the selected rows. The bounds keep the exact totals of the edges as their limit. Totals for each interface in the sections would be exact, but an edge can have 4,096 in an epoch.

**Test.** `TestTotalHasOnlyTheSelectedInterfaces`.
