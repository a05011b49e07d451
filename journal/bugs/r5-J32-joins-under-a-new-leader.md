# J32: a new leader granted joining hosts the budget that its predecessor had spent

It was known from the notes on joins. Each leader gave its first hosts half of the unused budget, so joins around elections passed a fixed budget: 2.3 times with six of each.

A checkpoint is stored only once an epoch, and would lack the newest grants. A new leader instead counts the edges of its roster that began in this epoch or the last, and halves the unused budget for each. `TestJoinsUnderSuccessiveLeadersKeepTheBudget` fails without that.

That overstates a batch, whose hosts have shared one half. Hosts that join in the two epochs after such an election can then sample as an edge without a plan does, and `status` names the miss.

## Large hosts in a quiet region

A host was assumed to get the load of its region's busiest edge, so eight hosts with 500,000 packets/s beside a quiet edge took 11.8 times a fixed budget. It is now assumed to get its stated peak, unless the fleet is idle or new. `TestLargeJoinsInAQuietRegionKeepAFixedBudget` was the expected failure.

[An earlier fix](testtools-7-joins-have-no-budget.md) rejected this because small hosts would miss targets under the default budget. That budget no longer coarsens joins, and a fixed one outranks the targets. The cost: in `TestLimitSmallJoinsMissTheTargetsUnderAFixedBudget`, the fleet's error in the epoch of the joins rose from 1.99 to 3.47 times its target. `status` names it, and a token's `--peak-packet-rate` avoids it.

## The default peak cost small fleets an epoch

The tester of the changes to allocation found that cost far higher on real processes. Under a fixed budget of 1 M samples/s, of which 0.1% was used, twelve hosts with 2,000 packets/s joined four like edges, 0.6 s apart. Each got half of what was left, so the last five took 4 to 10 samples, and at least 725 in 069217c1. The fleet's bound in that epoch was -21% to +29%, in place of 3.6%. Precision is lost for good, while a passed budget costs CPU for an epoch.

A leader cannot tell the two cases apart. So a stated peak now counts only if it is not the default, and other hosts are assumed to get the load of the fleet's busiest edge. `TestJoinsBesideSimilarEdgesKeepTheirRatesUnderAnAmpleFixedBudget` fails without that. Hosts with the default peak that get far more than any edge pass the budget again (`TestKnownBugJoinsAboveEveryEdgeWithoutAStatedPeakPassAFixedBudget`). Returning a host's grant at its first hint was rejected, since its traffic usually begins later.

## What remains

A surge beyond `surge_growth` in an epoch's last seconds is a load that no plan could know, since a rate is fixed before its epoch (D49). `TestLimitSurgeBeyondTheEnvelopePassesTheBudget` shows it.
