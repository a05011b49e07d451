# testadmin-9: `status` of an empty first coordinator listed no member

**Found by** the review of the operator's tools.

**Symptom.** While a replacement at the first URL waited to join, `status` lacked the states on which the manual's table depends, and called a finished upgrade unfinished.

**Cause.** The client took the first reply. An empty catalog has feature version 1.

**Fix.** If that reply lists no member, the client asks the other URLs. A coordinator with an empty catalog reports no feature version.

**Test.** `TestStatusPrefersACoordinatorThatKnowsItsMembers`, and [`status_of_empty_member.py`](../process-tests.md).
