# testcapture-1: one customer's cut-off headers broke the rules of all others

Found by the review of capture, as a regression of [testfeeds-2](testfeeds-2-cut-off-fields.md).

**How it showed.** One customer got IPv6 packets with 208 bytes of destination options, which any sender can build, or with a segment routing header beyond 128 bytes of sFlow. Every other customer's `above` rule fired a loss alert, a finished flood did not clear, and a `below` rule did not fire.

**Cause.** A sample whose copy lacked any field was also plain loss, which applies to every dimension and key, and to the loss alert. The edge had its addresses and its customer.

**Fix.** The summary counts such samples apart from loss, in four sets: without flags, without ports, without both, and without the protocol too. They raise the upper bounds only of a count that reads a missing field, and do not degrade the edge. A sample without its addresses stays loss.

That alone would still block a rule on another customer's port, so each source narrows the allowance by what is known of the packets:

| Source | Limit |
| --- | --- |
| A pull or a standing query | Its samples that lack those fields and match the filter on the others. No marker is stored: later fragments are candidates too, so the smaller of the two counts applies. |
| The pushed pair of customer and port | That customer's count of the port `none`, with its variance and weight. It takes a second view, because running sums copy only the requested keys. |

Without loss, a SYN flood with cut-off flags would again leave its rule silent. An answer therefore carries this part of its allowance, and an `above` rule has an error while that part alone is over its threshold. An alert's evidence reads every field, so it is partial if such a sample may belong to it (`TestCutOffSampleDegradesOnlyTheSelectionsThatItMayMatch`).

| Option | Why not |
| --- | --- |
| Add them to the ambiguous samples | Those apply only where the customer is read, which is the one field that these samples have. |
| Loss, but only for the counts that read the field | Coverage is that of an edge, for all dimensions, and anybody could still fire loss alerts on every port rule. |
| An error for any ambiguity over the threshold | sFlow's `mtu` would give healthy hosts a lasting error. |

**Tests.** `TestCutOffFieldsWidenOnlyTheCountsThatReadThem`, `TestCutOffPortsWidenOnlyThePortsOfTheirCustomer`, `TestPullAllowsOnlyForCutOffSamplesThatMayMatch`, `TestTableAllowsOnlyForCutOffSamplesThatMayMatch`, `TestAboveRuleNamesTheCutOffPacketsThatMayHideAFlood` and [`cut_flags_block_alerts.py`](../process-tests.md). The three tests of testfeeds-2 that expected loss now expect the allowance.

**Cost.** Four numbers under a new flag of the summary, which needs feature version 3; until then these samples are loss. A few comparisons for each hit of a standing query. A flood that hides its ports fires the rules on its customer, but gives a rule on its port only the error.

**What stays.** History does not store the allowance apart from loss, so its counts by customer and port allow for every customer's packets (`TestKnownBugRangeGivesCutOffPortsToEveryCustomer`). Those bounds are valid. An extension header that claims more bytes than its frame has still adds its one packet to the allowance.

**During an upgrade.** The reviews of the later fixes saw that an alert does not clear while a new edge reports to coordinators of 2b44958. I reproduced it with one sFlow edge, and 200 cut-off packets/s to another customer:

| Coordinator | Edge | Five epochs after the flood |
| --- | --- | --- |
| 2b44958 | 2b44958 | cleared |
| new | 2b44958 | cleared |
| new | new | cleared |
| 2b44958 | new | firing, marked partial, with `counted_loss`; cleared once the coordinator was upgraded |

The documented order, which upgrades the edges after `Upgrade: UNFINISHED` has gone, passes only through the first three rows. The code stays: loss is the only allowance that an old coordinator reads, and without it the upper bounds would be too low again.
