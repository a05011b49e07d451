# record-4: `--interface` counted another edge's interface

**Found by** the tester who checks a record of requests.

**How it showed.** `--interface 10.0.199.1/13` gave 175,000 packets for 16,000, since `10.3.109.1/5` on another edge has the same 32-bit hash.

**Cause.** A selector kept only the hashes of its names, and those are unique only within one edge.

**Fix.** Totals and sample rows compare the edge's own name for a matching value. A pull takes the names from the summaries that it is validated against, and replaces a colliding value in that edge's request.

**Test.** `TestFilterExcludesAnotherInterfaceWithTheSameHash`, for all three sources.

**Cost.** One cached lookup for each matching interface. A pull with such a filter decodes each edge's list of interfaces until it has seen every listed one.

**Rejected.** Looking the name up in `FilterInterfaces` would be one place. It runs for every edge, though, and the lookup of a value that an edge lacks reads all of its stored summaries.
