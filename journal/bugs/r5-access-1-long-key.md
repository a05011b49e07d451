# access-1: one long key took gigabytes

**Found by** the tester of access.

**How it showed.** A series repeated a key of 500,000 bytes in each of 2,820 points, which ended the coordinator.

**Cause.** No key had a limit, and an unknown name became a result.

**Fix.** The API refuses a key of over 256 bytes for each part of its dimension, which holds the longest customer's name. The resolver of names refuses an unknown region, edge, interface or label. A filter appears only once in a reply, so it needs no such limit.

**Tests.** `TestOversizedKeyIsRefused`, and the oversized names of `TestNoWrongNameCountsZero`.

**Cost.** None.
