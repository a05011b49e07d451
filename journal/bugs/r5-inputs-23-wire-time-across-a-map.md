# inputs-23: the wire-time bounds of `export` ignored a change of the customer map

Found by the tester of inputs. A prefix passed to another customer at the end of a period, and a flow from before that was exported 5 s later. The former owner's bill was complete, by wire time, and lacked the flow.

## Cause

An edge attributes a flow by the map of its arrival, and each customer's bounds came only from its own exports.

## Fix

For each change of the map, the export counts the customers that gained packets, over the next `max_delay`. Their sum raises the upper bound of each customer that lost packets, and each one's count lowers its own lower bound. The catalog's reassignments name both sets, so all other customers keep their bounds.

| Rejected option | Why |
| --- | --- |
| Mark the answer partial | Adding one customer would make the whole month's bill partial. |
| Add the layer's total to every customer | It needs no sets, but makes small customers' bounds useless. |

Where no bound can be given, the answer keeps `time_basis: export`: for a map from before feature version 5, and for the former owner's own token, to which the bound would reveal another customer's traffic.

## Test and cost

`TestBillOfFlowsBoundsTheWireTimeAcrossAChangeOfTheMap`. An export makes one more count for each change, and at most 32; beyond that, neighbouring changes share one longer count.
