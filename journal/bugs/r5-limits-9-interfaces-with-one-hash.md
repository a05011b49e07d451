# limits-9: two interface names with one hash cost an edge all its totals

**Found by** the tester of limits.

**How it showed.** With `198.51.100.58/48` and `198.51.100.58/1969` among 2,000 interfaces, the edge was missing from every answer by interface.

**Cause.** An interface's value is a 32-bit hash of its name, and a summary could not list two names with one value.

**Fix.** From feature version 5, the edge lists both names with the suffix `#`, which no name can contain, so each has a value of its own. It remembers the values of its run, so the suffix stays when only one of them has traffic. The totals table flags those entries, and selects and labels them by name.

A wider hash was rejected, since samples, rows and history all store 32 bits. Renaming on the edge alone was rejected too: a count of the real name would be a complete 0.

**Test.** `TestInterfacesWithOneHashKeepTheirOwnTotals`.

**Cost.** One hash and one lookup for each interface at the seal, and a second map of the interfaces' labels in a selector. In three alternating runs on an idle machine, a NetFlow record took 165, 200 and 239 ns in 069217c1, and 196, 203 and 205 ns now. A sampled frame took 51 to 60 ns, and 51 to 62.

**What remains.** Samples have the shared value, so pulls and rows by interface lack such an edge, marked. Until one run of the edge has seen both names, the second counts under the name that history has for the value, as it did before. `TestKnownBugInterfaceTakesTheNameOfAnEarlierRunsWithItsHash` shows that.
