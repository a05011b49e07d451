# user-3, record-11, queries-3, clients-6, 7 and 9: an unknown name counted an exact 0

**Found by** the testers who acted as a user (user-3), checked a record of requests (record-11), tested queries (queries-3) and used the page (the others).

**How it showed.** A mistyped interface, a mistyped value in a list of labels, another layer's region as a key, and a mistyped customer in a key of several parts each gave a complete 0, or were ignored. A rule with such a name never fired, and had no error. The count of a region whose edges were all missing was 0 to 0, with `meets_target`.

**Cause.** Names stayed unchecked strings, and a failed lookup gave an empty table.

**Fix.** [One resolver](../name-resolution.md) refuses such a name, or gives a rule an error. Percentiles and exports check the customer in every key. A result, a point and a percentile have `no_covered_edge` if all the edges that can have the key are missing. This is the API's part of clients-6 and 7; the page has its own.

**Tests.** `TestNoWrongNameCountsZero`, `TestInterfaceIsKnownFromItsFirstEpochOn` and `TestZeroOfMissingEdgesIsMarked` in `test/reads`.

**Cost.** The first query with an interface's name asks each shard once. A list with an interface that has never had traffic is now refused. `TestAnswersHoldKnownTraffic` had such a list, and names `none` instead.
