# Labels

## Problem

An operator of 300 sites could group traffic only by one region or one edge at a time. Nobody could ask which transit provider carries a network, or how two continents compare.

## Where labels live

| Option | Consequence | Chosen |
| --- | --- | --- |
| Dated, in the roster's records | A new label ends a record, so history's tables of that region become outdated, and a label cannot be added for the past | No |
| In the summaries | Costs uplink in every epoch, and a wrong label is stored for good | No |
| Undated, in the catalog | A label applies by its current value to all epochs, and an answer needs the newest catalog | Yes |

Labels of edges and interfaces are stored by the edge's name, not its ID: an answer names edges, and a name that is enrolled again is the same host. They are deleted with the name's last record.

## An interface is a field

A sample holds a 32-bit hash of its interface's name. An index into a list of the epoch would be narrower, but would change between epochs and restarts, so that neither the sample memory nor stored rows could be filtered without that list. Names need to differ only within one edge, since every query resolves them by edge.

The sample memory's records are now generated from the field table. `ttl` and `interface` widened the short one from 16 to 24 bytes, so the default memory grew from 64 to 96 MiB to hold as many samples. The wider record exposed a bug: after thinning an old epoch, `Trim` also thinned newer ones that fitted.

## Totals are a table

Each summary's header has the totals of its interfaces. The coordinator turns the headers into one table whose keys are an edge and an interface, with reserved values for loss and for epochs without interfaces. History then sums, retains and amends it as it does any table.

| Option | Consequence | Chosen |
| --- | --- | --- |
| A table for each label | A new label would not apply to the past | No |
| A table for each region | Stores every entry twice | No |
| One table for the fleet, grouped by the reader | An edge that changes its region within a range cannot be divided, and is `not_recorded` | Yes |

## One selector for all sources

`aggregate.Selector` maps an edge and an interface to a group, and states the finest unit that it tells apart. That level chooses the source, so a label that only regions have costs no pull. Each source returns a table for each group, and the ranking of several shards numbers the pairs of group and key, so its rounds are unchanged.

Sample rows give every group the weight and the loss of the whole scope. That is a valid bound and spares decoding each edge's totals, but is wider than necessary for a group whose edges sample more densely than the others.

## Measurements

Queries ran once or twice from the command line, on `demo --edges 1000 --scenario clients`, on a machine of 32 cores whose load average was 290 to 640. The simulated edges have no interfaces, so half of the edges had the provider's label. The fleet had at most five minutes of history. 4,000 edges and longer ranges were not measured.

| Query | Source | Milliseconds |
| --- | --- | --- |
| Top source prefixes of a provider, one epoch | Pull of 500 edges | 880, 1,248 |
| The same over 90 s, and over 3 minutes | Pull | 644, 419 |
| The same | Sample rows | 132, 129 |
| One customer's egress by continent, one epoch | Regions' tables | 351, 107 |
| The same over 90 s, and over 3 minutes | History | 139, 155 |
| Percentile of one edge, one step | Totals | 45 |

The edge's benchmarks are the minima of five alternating runs on the same busy machine, before and after the new fields. Runs of one program differed by up to 85%, so small differences are not resolved.

| Benchmark | Before | After |
| --- | --- | --- |
| `SampledFrame/keyed`, 20 and 4 rank bits | 38, 36 ns | 41, 42 ns |
| `SampledFrame/count`, 20 and 4 rank bits | 128, 117 ns | 128, 119 ns |
| `HotEpoch/with_memory`, `/without_memory` | 73, 33 ms | 56, 37 ms |
| sFlow `Record` | 4.4 µs | 4.0 µs |
| `CountHotEpoch/protocol`, which a pull runs | 17 ms | 25 ms |
