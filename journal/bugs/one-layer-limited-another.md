# One layer limited another

No answer added two layers. These faults came instead from code that took a fact of the coordinator's own shard, or of the whole cluster, as a fact of the layer. The first two appeared on real processes, and the others in the source. `test/layers/independence_test.go` has the triggers.

| Fault | Effect | Fix |
| --- | --- | --- |
| An unregistered shard seems to be in the default layer, and fetched that layer's limits. | Once it planned for its own layer it kept them, also in its checkpoint. A layer of 5.72 M packets/s was planned for 28.6 k, and ignored watches. The interval is short, except during an upgrade. | An unregistered shard exchanges nothing. |
| Ranges began at the cluster's first edge. | The time before a later layer counted as no traffic, in complete answers: its rates were diluted, and its percentiles had steps of 0. | They begin at the layer's first edge, unless a pruned record may precede that. |
| The extent of history took every shard's evictions. | A full disk in one layer widened another's minute to its hour, and would have expired its hours. | Only the layer's shards count. |
| A shard that never had an edge has no usage, which read as "no archive". | Coordinators of the control shard treated hours older than 30 days as expired, with or without layers. A test of the extent shows it; no cluster was run for that long. | Such a shard limits nothing. |
| `/metrics` looked for an edge with egress in every layer. | The other layers' scrapes had `egress_answer_partial`. | It looks in its own layer. |

The search also linked to another layer's edges without that layer, and `alerts list` showed each layer's scope as `(fleet)`.
