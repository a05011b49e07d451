# testrows-4: the export of a dropped customer was complete

**How it showed.** The customer map dropped a customer within the range. `top --customer` was partial with `unmapped_customers`, and `export samples --customer` was complete without that customer's later packets.

**Cause.** The export takes the catalog's facts from a count of the total, which had no customer.

**Fix.** That count has the filter's customer as its key, and the coverage names it.

**Test.** `TestExportOfDroppedCustomerIsPartial`.
