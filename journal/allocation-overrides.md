# Overrides

A region's target takes about the same samples whatever the region's size. In `global`, regions of 1 to 4 edges have 8% of the traffic, and a model gave them 48% of the samples. The default must not be looser, so the operator needs a way to loosen those regions, and to see that it pays.

## What an override means

- **Omitted keys inherit.** With whole targets, `region: {relative_error: 0.25}` would set a floor of 0, and be refused or cost everything.
- **The first match applies.** Merging all matches would give a region a target that no line of the file states, and its cost would have no row. An override that an earlier one always hides is refused.
- **Labels apply by their current value,** as in queries. Every shard has the catalog, so the statistics that shards exchange carry no labels.

## Which target buys what

Grouping edges by the constraint that binds them was rejected: it charges a region for the samples that the fleet's target would take there anyway. Solving again without each target would be exact, and would take a solution for each of up to 130 rows. Each edge's cost is instead divided in order, from the limits that the solution has already.

`global` at 2,500 edges, seed 910002, with `region: {relative_error: 0.25, min_share: 0.02, min_packets: 1000}` for the 80 regions of up to 4 edges:

| | Default | Override |
| --- | --- | --- |
| Samples of both directions (M) | 87.6 | 59.5 |
| Summaries (MB) | 16.8 | 15.9 |
| Ingress samples stated for the fleet's target (M) | 22.5 | 21.6 |
| For the regions' targets | 16.8 | 3.8, and 0.1 for the override |
| For the edges' targets | 3.2 | 3.3, and 0.2 |

Under the override, 98.1% of the keys met their target in the worst kind of scope.

The stated bytes of a dry run follow the model of Zipf traffic from the measured sizes. On sessions that overstates what less rounding costs: a dry run of byte targets with `byte_price: 0` stated 5.6 MB on `global` at 100 edges, and the status afterwards 2.0 MB. The samples were stated within 1%.

## The planner at 4,000 regions

In a profile of `global` on six shards, exchanging statistics took 1.4 core-seconds an epoch on each machine, twice what the solver took. The message of both directions went through the standard library's JSON scanner once more on each side. One library for both layers lowered `BenchmarkExchangeManyRegions` from 20 to 14.5 ms for an export, and from 18 to 14.5 ms for an import, on a loaded machine. What remains is decimal text of 744 kB for 20,000 edges. A protobuf message should remove most of it, and needs a second form for as long as a first shard of 94e35a2e can exist. Packet lengths are in the statistics only under a byte target.
