# An empty member answered other shards for the copy that it joined

**Found by** the model test, in 2 of about 16 seeds with three coordinators in each shard. Seeds with one cannot show it.

**Trigger.** Shard 0 is restored, and its other members start empty, as the manual says. A further shard asks one of them for the catalog's version before it has joined.

**Symptom.** That shard took its catalog for current, although it lacked changes that the restore had lost. It left `roster_unconfirmed` off its answers, and the activation started the blind span at that call instead of before the loss. Epochs of a lost edge were then complete with half of their packets, for good. `customers set --since` was also refused for a lost map.

**Cause.** A copy refuses calls when they arrive. An empty member is no copy yet, and its handler waits at the read barrier until it is one.

**Fix.** A call that a member has admitted without a catalog is checked again before its reply leaves. That also covers a member that joins a replaced generation, or another cluster. To refuse every call until the join would hide the member from `status`, and a new shard has no catalog either.

**Test.** `test/scenarios/testdata/recovery/member-that-joins-a-copy-vouches-for-nothing.txt`. It failed in 2 of 3 runs before the fix, since the member must join within the call.
