# testscale-3: `status` showed the previous contract's plan for up to an epoch

**How it showed.** With more than 256 regions, `status` right after `contract set` had the old budget and the old unmet targets. The explanation was renewed only by the clock.

**Fix.** The leader also renews it after the first plan under another contract. That costs one explanation for each change. Other changes, such as of the load or the labels, still take up to an epoch to show.

**Test.** `TestStatusOfManyRegionsFollowsANewContract`.
