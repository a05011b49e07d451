# testrejoin-5: the refusal of a repeated join stayed missing after a merge had returned its edge

- **Found by:** the review of repeated joins.
- **How it showed:** the token had expired, and a shard that had the join returned after the confirmation. The host reported, and every epoch lacked its refused record.
- **Cause:** only a successful join erased an earlier refusal.
- **Fix:** a merge that adds an edge without an end erases the refusal that has its token hash.
- **Tests:** `TestMergeErasesTheRefusalOfARepeatedJoin` and `refusal_outlives_merge.py` (since deleted).
- **Cost:** none. `fleet add` with a lost credential is still refused after the confirmation; a usable join token on the host ends the refusal.
