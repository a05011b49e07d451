# A series, a percentile and a split by region named no edges

**Found by** the reader who listed the promises, as an exception to "every answer names the edges it covers".

**Symptom.** These three answers had counts and shares of edges, and no list. A client could see that a bill was partial, and not whose traffic it held.

**Cause.** `coverage.Decide` computed the list for every step and every region, and the callers dropped it.

**Fix.** All three have `covered_ids`, with the meaning that it has in a range: the edges that are counted in every epoch that expects them. A series takes the union of its steps' covered edges, less the union of their missing ones. A percentile does so over its samples only, without the step in progress.

**Rejected**, from reading and arithmetic, without building them:

- Names and reasons for each step. With a shard down, a month's percentile would build 4,000 gaps for each of 8,640 steps.
- One more query for the whole range. A shard can fail between it and the steps, and the list would then name edges that a point lacks.
- `covered_ids` in each point. Autoscaling fragments the IDs, and a series has up to 3,000 points.

`count` for the same time gives the names and reasons.

**Test.** `TestEveryAnswerNamesItsCoveredEdges` has two shards, of which one lacks one epoch. There is no script.

**Cost.** Parsing two lists of ranges for each step. It was not timed.
