# testfeeds-5: a body without a required property erased that setting

**Found by** the review of the clients and connectors.

**Symptom.** `PUT /contract` with only `budgets` set every target to 0. `PUT /alerts` with only `rules` removed the Alertmanagers, so nothing was delivered. Both had status 200. Looking for the same mistake showed that `POST /regions/move` without `shard` asked for a move to shard 0.

**Cause.** `decodeBody` refused unknown properties, and gave absent ones their zero values.

**Fix.** It encodes the decoded value again, and refuses the body if it lacks a property of that encoding. The types' `omitempty` tags already say which are optional, so there is no second list. Elements of arrays are not compared: their own validation refuses the zero values that would do harm. Letting an absent property keep its value was rejected, because the specification calls these required.

**Test.** Four rows of `TestInvalidChangesNeverReachTheCluster`, and [`api_accepts_missing_required.py`](../process-tests.md). [`noisy_rules.py`](../process-tests.md) had omitted `alertmanagers`, and now sends an empty list.
