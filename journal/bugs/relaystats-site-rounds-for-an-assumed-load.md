# A site rounded by the byte limit of an assumed load

**Found by** `TestRelayedReadsMatchModel`, seed 7, before any release.

**Symptom.** After a restore, a site with a contract that allows no rounding had a quantum of 6 packets. The bounds held.

**Cause.** A bundle's smallest quantum was its members' limit for the region. While a planner assumes the loads, that limit includes what `summary_bytes` would need at the assumed load. An edge's own summary never uses it, because the edge's target caps the quantum at the real load.

**Fix.** A feed states the quantum of the edge's own summary.
