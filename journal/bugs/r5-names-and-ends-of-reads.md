# Reads that the new checks of names and of ends refused or missed

**Found by** the tester of the changes to queries, the tester of clients (uclients-2), and the author of the resolver.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `export --end` with the current time got status 404, where 069217c1 ended at the last epoch. | The export waited until the epoch that holds its end was counted, and then could not be cut within it. | It waits only for the last whole epoch, and states the rest as `not_ended`. | `TestBillUntilTheCurrentTimeEndsWithTheLastWholeEpoch` |
| uclients-2: every export of a layer of flows failed once the map had 1,000 customers. | The counts that bound the wire time dropped the flag that lifts the limit of keys. | They keep it. | `TestBillOfFlowsHasMoreCustomersThanACount` |
| A query or a rule that listed an interface without traffic was partial while any shard of the layer was down. | Each shard's failure left every unseen name undecided. | Only a shard that has had the name's edge or region can decide it, and only one with an edge of the scope makes the answer partial. | `TestInterfaceIsKnownFromItsFirstEpochOn` |
| `top -d label.provder` gave the one row `none`, and `--label provder=none` all traffic. | The resolver checked only the values of labels. | It checks their names too. | `TestNoWrongNameCountsZero` |
| `interface label fra-1 eht1` succeeded, so the label's total lacked that link without a mark. | An operator may label a link before its edge starts, so nothing was checked. | The command refuses the name if the edge counts on other interfaces and has never had this one. `--confirm` overrides that. | `TestOnlyAnEdgeWithTrafficDeniesAnInterface` |
| Under a late customer map, a ranking lacked its largest keys without `may_omit_keys`. | Only sampling and cut tables set that mark. | The omitted traffic bounds an absent key. | `TestLateMapLeavesTheBoundsAndTheShareOfAnUnchangedCustomer` |
| `--min-coverage` accepted a bill of flows before its delay had passed. | Time that has not ended lowers no share. | Such a bill has `load_unknown`. | `TestBillOfFlowsBoundsTheWireTime` |

**Wrong at first.** The check of a label's name also refused a count of its value `none`, which the script of record-4 uses before any label is set.

**Cost.** While a shard outside the scope is down, a mistyped name in a list of interfaces counts its true 0 and is not refused. `interface label` makes up to three reads first, and a script that labels a standby link needs `--confirm`. The API sets such a label without a check, since one call can have thousands.
