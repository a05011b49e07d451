# queries-2: `export --step --min-coverage` accepted half the traffic

**Found by** the tester of queries.

**How it showed.** An edge stopped in a surge. `count` and `series` covered 53%, and the export by steps passed `--min-coverage 80%`.

**Cause.** The command averaged the steps' shares by their length.

**Fix.** A step has its edge-epochs and its estimated traffic, as a point does, and `coverage.ShareSum` adds them for both. A partial step without them, from an earlier release or for a customer's token, makes the share 0.

**Test.** `TestStepsSumToTheCoverageOfTheirSeries`.

**Cost.** Four more numbers in a step's JSON.
