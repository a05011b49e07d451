# testfeeds-6: `analyze` printed an exact 0 for a misspelled customer

**Found by** the review of the clients and connectors.

**Symptom.** With `Acme` in the map, `analyze --key acme` printed 0 with no note. Only its JSON had `unknown_key`.

**Cause.** `analyze` has its own table and CSV, which the fix of queries-10 missed.

**Fix.** They have the note and the column of the other queries.

**Test.** `TestTotalsMarkAnUnknownCustomer`, and [`analyze_unknown_customer.py`](../process-tests.md).
