# queries-1: a bill at its stated end lacked up to a minute

**Found by** the tester of queries.

**How it showed.** `export --end DATE`, run at that midnight, was complete without its last 10 s, or 60 s under a label. The next bill did not have them either.

**Cause.** `ExportRequest.IsEndExact` shadowed the field that the router reads, and nothing compared an answer's end with the stated one.

**Fix.** There is one field. A range with an exact end that has passed, or is at most an epoch ahead, waits until the default epoch reaches it. Sample rows that lack the last minute are partial. An answer that still ends early is refused with status 503. A percentile dropped its last step in the same way, and waits too. An export by steps keeps the field in each step, and tells a widened range from an expired one by `report.ErrWidened`.

**Test.** `TestBillAtItsStatedEndIsWholeOrPartial`.

**Cost.** Such a report takes until its last epoch is ready. An end further ahead still gives the time so far.

**Rejected.** Refusing at once is simpler, but would fail each job that cron starts at midnight.
