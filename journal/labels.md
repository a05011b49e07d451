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
