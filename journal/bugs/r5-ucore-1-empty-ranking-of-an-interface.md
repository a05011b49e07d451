# ucore-1: the ranking of a quiet interface was empty and unmarked

**Found by** the tester of the core. From sample rows, `top` and `export` of an interface with 24 packets a second listed nothing, as a complete answer without `may_omit_keys`.

**Cause.** [The fix of record-3](r5-record-3-empty-ranking.md) skipped each shard whose reply had a total of 0. For a selection of interfaces, that total is an estimate from the same rows.

**Fix.** The shard decides, since it knows whether its total is exact. The merge no longer reads the totals.

**Test.** `TestRankingOfAQuietInterfaceBoundsTheKeysThatItLacks`. Its first version had one quiet interface, and passed without the fix, since an edge gives each interface a row while it has rows to spare. Live answers of sampled bytes had the same fault, and the tester's script for those passes too.

**Cost.** None.

## ucore-2

The same tester found the same mistake in `changes`, which said `fell` for a steady, quiet interface whose edge had been down. It extrapolated the missing traffic from the estimated total of 0. It now takes the key's upper bound if that is higher: `TestUncountedTrafficIsBoundedIfSamplingHasMissedTheCounted`. The page's list of unusual rates shares that function.

## uops-7

The tester of the operator's tools found that a client of 0.5 never shows `Upgrade: UNFINISHED` for an upgrade to 0.6, since it compares with its own feature version. A released client cannot be changed, so the manual now asks for the new client in that step.
