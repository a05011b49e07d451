# core-8: `cache_bytes` ignores missing edges

- **Found by:** the review of the core.
- **How it showed:** while history recorded epochs without summaries, the leader grew to 3.7 GB and reported a cache of under 1 MB.
- **Cause:** an epoch's size counted summaries and tables, and not the awaited edges and gaps of each view.
- **Fix:** it also counts the roster, the views, and each view's missing edges.
- **Test:** `TestMemoryBytesCountsMissingEdges`.
- **Cost:** none.
- **Tried and rejected:** not caching the recorder's epochs. An epoch that is recorded again during a backlog would then be merged from the start each time.
