# One resolver of names

## The problem

A request names regions, edges, interfaces and values of labels, in its scope, its lists and its keys. Only the scope and a list of regions were checked. Any other name that selected nothing gave an empty table, which reads as an exact and complete 0: `--interface eht0`, `--label provider=lumen,arelon`, or `count -d region core` in the wrong layer. Four testers found a form of it independently.

## The decision

`Router.checkNames` checks every name that `Request.ScanNames` yields, once for each request, and refuses the first that selects nothing. It makes the answer partial if it cannot decide.

| Option for a key | Result |
| --- | --- |
| Mark the row `unknown_key`, as for a customer | Rejected. A percentile and an export's CSV have no such column, the exit code stays 0, and the page words the mark as "not in the customer map". |
| Refuse | Chosen. It is what the same name gets as a scope. |

The catalog has no interfaces, so "does this interface exist" needed a source.

| Option | Result |
| --- | --- |
| Refuse a name without traffic in the answer's own time | Rejected without building it. A standby link's bill is a true 0, and an sFlow port often has no sample in one epoch. |
| Query the totals of the whole history | Rejected by arithmetic: 9,500 hourly tables of every interface, for each mistyped name. |
| Let each shard's reply list the names that it lacks | Rejected. A series would repeat the search for each of 3,000 steps, on every shard that does not have the interface. |
| A call of its own, `ListSeenInterfaces` | Chosen. History already stores each edge's names for good. The shard scans those, and then the summaries that history has yet to record. The caller keeps a found name for good, and an absent one until the default epoch changes. |

A shard of release 069217c1 lacks the call. Its names then count as known, so that a rolling upgrade makes no answer partial.

An interface that is one of several in a filter is checked against the whole layer, not the request's edge or region. The page and a percentile of keys narrow the scope and keep the filter, so `eth0,bond0` was refused for every edge that has only one of them.

A rule is not refused: one mistyped name in `interface: eth0,eht1` would stop it from watching `eth0`, and so would a standby link. It is evaluated, and has the resolver's error.

## What was left out

- **Customers.** A count marks an unknown one, which is documented. `report.CheckCustomers` refuses it for percentiles and exports. It stays outside the router, since it serves a simulation too.
- **`POST /labels`** accepts any interface, because an operator labels a link before its edge starts. The query by that label is refused instead. [The command checks it](bugs/r5-names-and-ends-of-reads.md).
- **Narrowing a count's scope to its keys**, as a percentile does, would give `count -d region sin` the coverage of that region alone. It would also change `total`, and so each key's share. A result has `no_covered_edge` instead.
