# model-3: counts under the right map were lost on a shard that lacked it

**Found by** the model, in the seeds 600114, 600102 and 600350.

**Symptom.** An edge was missing by customer for good, or degraded, in epochs that it had counted under the right map.

**Causes.**

1. The edge of a moved region got the map from shard 0 while its own shard was down. That shard returned cut off, accepted the backlog, recorded it without customers, and deleted it before it got the map.
2. History took a period's late tables to have the map of its own tables. Late summaries that arrived after the map so lost their changed customers too.

**Fix.** A leader that has not copied the catalog since a summary's epoch defers that summary if it does not know its map, for up to 20 hours. The reader goes by the digests of the late tables themselves.

**Rejected,** without building them. If the edge ignored the other shard's map, the usual case, in which its shard returns connected, would get worse. Holding the retention back fills the disk, and does not help summaries that are already late.

**Test.** The scenario `summary-waits-until-its-shard-has-its-map`, which fails without either part.

**Cost.** The cut-off shard's own answers lack those epochs in every dimension until it reaches shard 0, and a host that is lost meanwhile takes them along, as during its shard's outage. After 20 hours the first loss remains, marked. Each summary costs a binary search among the schemas; not timed.
