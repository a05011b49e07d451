# testscale-1: the verdict said `met` for regions and edges that it had not checked

**How it showed.** Among 300 regions, one missed its target and was not among the 64 coarsest. `region_target` was `met`, and the page showed a green "Met" with "0 of 300 regions missed". Only the free text of `note` named the 64. `edge_target` did the same from 17 edges, also in 94e35a2e.

**Fix.** A check that leaves out a scope has `checked_scope_count`, and is `unknown` unless it found a miss. The page shows "Partly checked" and counts only the checked scopes. `all_regions=true` also checks every edge, up to 4,096, so that `met` stays reachable.

Under overrides, the check also skipped a region's edges if the plan, which can be missing or an epoch old, gave them no target. One answer for such a region now decides that (`TestVerdictChecksEdgesWhoseOverrideThePlanLacks`).

**Rejected.** A fourth outcome would break clients that follow the released enum. Checking everything by default took over 30 s for 4,000 regions.

**Tests.** `TestVerdictChecksTheCoarsestOfManyRegions`, `TestVerdictIsNotMetUnlessEveryEdgeIsChecked`, `TestEdgeTargetIsNotMetIfOnlySomeEdgesAreChecked`.
