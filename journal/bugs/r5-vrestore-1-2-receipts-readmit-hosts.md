# vrestore-1, vrestore-2: a receipt enrolled a copied data directory, and a removed host

**Found by** the tester of the changes to joins and restores, on real processes. Both came with [the receipts](../join-receipts.md), whose author had named them as doubts.

**Symptom.** A restore had lost a host's join.

1. A copy of its data directory enrolled itself without any join token.
2. The restore had also lost the revocation of the token and the removal of the host, which was down. The operator repeated both commands. `fleet remove` said "no such edge", and the host returned after the confirmation. 069217c1 refuses it.

**Cause.** The receipt replaced the token, and nothing recorded a removal of a name that the roster lacks.

**Fix.** The request must have the receipt's token, or a listed one that is not leaked. Neither need be usable.

While the roster is unconfirmed, `fleet remove` of a name that is not enrolled first voids that name's receipts from before the removal, or from before `--as-of`. The host then needs a usable token, as in 069217c1. The audit log has that step.

| Option | Result |
| --- | --- |
| A plain revocation voids the token's receipts | Rejected. That is K4 again. |
| The removal of an unknown name succeeds | Rejected. It would hide a mistyped name, and a lost `fleet add` that must be repeated first. |
| The removal voids the receipt, and still reports the unknown name | Chosen. |

**Tests.** `TestOnlyTheReceiptOfALostJoinPassesTheLimitsOfItsToken`, and the scenario `repeated-removal-voids-the-receipt-of-a-lost-join`.

**Cost.** A host needs its token file to repeat a join, as in 069217c1. If its token was replaced within the lost span too, it needs the earlier file or a listed token. A removed host does not refill the epochs before its removal, which stay `roster_unconfirmed`. To have those, `fleet add` its credential before the removal.
