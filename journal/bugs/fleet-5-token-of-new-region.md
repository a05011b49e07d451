# fleet-5, record-7: the token of a new region listed another shard

**Found by** the review of the control plane (fleet-5) and the review with the record of requests (record-7).

**Symptoms.** A host that ran while the first shard was down was never known, although its region's shard was up. A host that joined through the first shard during a partition was absent from its own shard's complete answers.

**Cause.** The token's file listed the first shard, and the first join then placed the region elsewhere. The catalog did not know which shard the file lists.

**Fix.** From feature version 3, a token stores its shard and gives it to a new region. Such a region counts as one edge in later placements, or all would go to one shard. For an older token, a query also asks the first shard for unknown hosts.

To fail the creation until that shard has copied the token was considered and not built: a failed creation uses up the token's name.

**Tests.** `TestTokenPlacesItsRegion`, `TestTokenOfEarlierReleaseMayListTheFirstShard`, and a step of `TestRosterMatchesModel`.

**Cost.** With an older token, the region's answers are unconfirmed while the first shard is unreachable, also for past epochs. `fleet add --shard` cannot contradict a token.
