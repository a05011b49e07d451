# testjournal-1: a refined `top` omitted larger keys, unmarked

- **Found by:** a review that checked a record of requests against the promises.
- **How it showed:** with `key_lists: coarse`, `top` of an edge listed prefixes of 1 packet with an upper bound of 38, omitted 30 prefixes of 150, and had no `may_omit_keys`.
- **Cause:** coarse rounding raises a few tiny keys to one quantum, and the ranking is cut on those counts. A pull then replaced the rows by narrow ones, which removed the only sign of noise. The second round of a pulled `top` had the mark, and this path did not.
- **Fix:** both share one check: if the last row's upper bound is below the last rounded estimate, the answer may omit keys of up to that. It now also applies to a list that has room, from which rounding drops keys too. The second round also keeps the mark of its first, which it had lost.
- **Tests:** `TestRefinedRankingOfRoundingNoiseMayOmitKeys`, and [`refined_top_omits_keys.py`](../process-tests.md).
- **Cost:** none.

The same review saw that the pull sorted the results and not their rows, so a verdict could name the wrong key for its error. Both are now sorted together (`TestRowsFollowTheRefinedResults`).
