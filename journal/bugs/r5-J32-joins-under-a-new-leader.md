# J32: a new leader granted joining hosts the budget that its predecessor had spent

It was known from the notes on joins. Each leader gave its first hosts half of the unused budget, so joins around elections passed a fixed budget: 2.3 times with six of each.

A checkpoint is stored only once an epoch, and would lack the newest grants. A new leader instead counts the edges of its roster that began in this epoch or the last, and halves the unused budget for each. `TestJoinsUnderSuccessiveLeadersKeepTheBudget` fails without that.

That overstates a batch, whose hosts have shared one half. Hosts that join in the two epochs after such an election can then sample as an edge without a plan does, and `status` names the miss.

The rest of J32 is a load that no plan could know, since a rate is fixed before its epoch.
