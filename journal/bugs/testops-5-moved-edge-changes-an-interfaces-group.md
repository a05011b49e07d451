# testops-5: an interface that changed its group with its edge's region was counted in one group

**How it showed.** An edge's `eth1` had `provider=lumen`, and its `eth0` inherited that from the region. The edge moved to a region without the label. `top -d edge --label provider=lumen` over the move was complete, though one sum of `eth0` cannot be divided. A pull had the opposite fault: it named every moved edge as `pull_mismatch` if the query read its interfaces, even where no group changed.

**Cause.** The totals compared the sets of groups that the edge can have in each region. Both had the group, through `eth1`. Pulls had a second, coarser comparison.

**Fix.** Both use `Selector.HasSameGroups`, which compares the group of each interface.

**Tests.** `TestInterfaceThatChangesItsGroupWithItsRegionIsMarked`.
