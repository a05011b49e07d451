# queries-9: a dropped customer is complete in `top`, and `fell` in `changes`

- **Found by:** the review of the queries.
- **How it showed:** `top` of a range listed half of a dropped customer's traffic as complete. `changes --customer` said that each of its prefixes fell.
- **Cause:** only requested keys were compared with the dropped customers, and `changes` compared a whole key with their names.
- **Fix:** a ranking's rows are compared too. `changes` takes the customer from the key's field, or from the filter.
- **Test:** `TestRankingWithADroppedCustomerIsPartial`, `TestDroppedCustomerHasNoTrend`.
- **Cost:** a ranking of a range with several customer maps parses its rows' keys.
