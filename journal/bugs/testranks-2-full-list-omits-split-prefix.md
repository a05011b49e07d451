# testranks-2: a full list omitted the minority of a split prefix, unmarked

- **Found by:** the review of the [fix for split prefixes](testdates-1-split-prefix-hides-a-key.md).
- **How it showed:** `top` and `changes` with `--limit 1` listed only a system that had sent nothing, and did not say that they may omit a key.
- **Cause:** they compared the most that an omitted key may have with the last row's estimate, which includes the same prefix.
- **Fix:** they compare it with the least that any row has under any attribution. `changes` also counts the omitted keys without a split prefix, since those can pass a row that loses one.
- **Tests:** `TestFullRankingStatesThatASplitPrefixCanReplaceItsRow`, `TestFullChangesStateThatASplitPrefixCanReplaceTheirRow`, and [`full_list_omits_split_prefix.py`](../process-tests.md).
- **Cost:** a full list is marked whenever one of its rows consists largely of split prefixes. A list without any is unchanged.
