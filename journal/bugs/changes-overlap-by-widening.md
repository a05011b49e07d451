# `changes` refuses adjacent periods as overlapping

- **Found by:** the review of the queries, once and without a script.
- **How it showed:** `changes --start 5m --baseline-start 10m` gave 400 once its epochs had expired. An expired series also had an empty `scope`.
- **Cause:** both periods are widened to whole minutes, and then share one. A series took its scope from its points.
- **Fix:** a baseline that was requested to end by the period's start is shortened to the last whole minute, five minutes or hour before it. A series takes its scope from the request.
- **Test:** `TestBaselineThatOverlapsOnlyByWideningIsShortened`.
- **Cost:** up to three more queries of the baseline. One that follows the period is still refused if widening makes them overlap.
