# D46: a late flood beyond the reach of a pull fired nothing

- **Known** from [the review of late epochs](alerts-15-late-epochs-skipped.md).
- **How it showed:** a rule on fields that are not pushed gave only an error for a flood whose summaries arrived 15 to 30 minutes late, unless a window had reported it.
- **Cause:** the edges had deleted their samples, and the rules never read the sample rows.
- **Fix:** such an epoch is now evaluated from its rows. Those follow the summaries, so the query is repeated like an incomplete pull. The rule keeps its error, since the rows' bounds can hide a flood near the threshold.
- **Test:** `TestFloodBeyondTheReachOfAPullFiresFromItsRows`.
- **Cost:** up to five queries of rows for each such rule and epoch, within the step. It was not timed.
- **Still open:** after 30 minutes, only the minutes of history are evaluated. I rejected the rows there by calculation: one edge's backlog of a day is 8,640 queries for each rule, each of which scans a minute of the whole shard, and they would have to wait for rows that a restarted edge never sends.
